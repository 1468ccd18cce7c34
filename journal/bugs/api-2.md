# api-2, leads-2: a refusal although the origin had the request

Found by the API tester (api-2: `FlowError.Opened` was false after the origin had answered) and by the tester of earlier leads
(leads-2: pipelined SOCKS and CONNECT requests got a failure reply and EOF when the gateway died before its answer).

**Cause.** Each interface decided for itself what a refusal is. The Go API took every reset by the gateway for one, and the proxy every end before its reply.

**Fix.** The transport decides, in `FlowResult.IsRefused`. `FlowError.Opened` is its negation. SOCKS, CONNECT and plain HTTP send a failure reply only for a refusal, and otherwise reset the connection.

**Tests.** `TestUnansweredOpenWithEarlyDataGetsNoRefusal`, and the transport's tests of `FlowResult`.

**Cost.** A plain HTTP request whose gateway dies unanswered gets a reset instead of status 503.
