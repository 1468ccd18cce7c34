# closing-4: a half-close lost the response of an OpenSSL origin

- **Found by** the tester of the fixes to the connectors. socat answered none of 10 requests. [connector-3's fix](bug-connector-3.md) had caused it.
- **Cause.** For OpenSSL 3, a FIN without a closing alert is a fatal error.
- **Fix.** After a complete `https://` request, the FIN waits for the response.
- **Test.** `TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead`.
- **Cost.** A silent origin learns of such a client's close only when a keepalive probe finds it gone.
