# proxy-1, proxy-21: bytes beyond a response

Found by the proxy tester. After a response with `Proxy-Connection: close`, its origin could answer wget's next request, which was for another origin (proxy-1).
After other responses, excess bytes were dropped and the client got EOF, so `curl --ignore-content-length` exited with 0 after 1,000 of 100,000 bytes (proxy-21).

**Cause.** The proxy copied until EOF whenever it took a response for the last one. Clients disagree on that.

**Fix.** No byte beyond a response's length is forwarded, and the client gets a reset once it has acknowledged the response. An origin's `Proxy-Connection` is ignored.
A client may also find an earlier end than the proxy, in a malformed head or after status 205. Such a response gets no further once a request for another origin has arrived.

**Tests.** `TestBytesBeyondAResponseEndWithReset`, `TestNextOriginAnswersAfterACompleteResponse`, `TestRequestForAnotherOriginEndsAnIrregularResponse`. They replace two cases that expected the old behavior.

**Rejected.** Forwarding the excess if both sides said `close`: a hostile origin can write that field so that only the proxy recognizes it.

**Cost.** A client that ignores a wrong `Content-Length` of a closing origin now gets a reset. It needs `CONNECT` or SOCKS.
