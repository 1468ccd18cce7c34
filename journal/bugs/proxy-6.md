# proxy-6: EOF before a plain HTTP upload was delivered

Found by the proxy tester. A half-closed client got status 202 and EOF while the origin had 2,000 of its 50,000 bytes.

**Cause.** The origin's EOF was passed on at once. The transport withholds it only from a socket whose FIN it can see, and plain HTTP uses a pipe.

**Fix.** The proxy asks the kernel whether the client's FIN has arrived, and if so sends EOF only after the delivery. That includes earlier origins of the connection (bug-ending-4.md).
A request that no origin gets ends with a reset. The bytes before a client's FIN continue to the origin after that client has gone.

**Tests.** `TestHalfClosedHTTPClientGetsNoEOFBeforeDelivery`, `TestUploadOutlivesAnHTTPClientThatClosed`, `TestPipelinedRequestsOutliveAnHTTPClientThatClosed`.

Outside Linux, the proxy sees a FIN only once it has read the bytes before it.
