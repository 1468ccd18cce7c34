# connector-3 (open), connector-7, closing-4: the proxy's closing alert and HTTPS responses

- **Found by** the tester of the connectors. After a half-close, 20 of 20 responses of 600 kB to `GET https://` ended early, with a reset (connector-3). An origin's real reset after the last exchange became EOF (connector-7).
- **Cause.** The proxy ended its requests with a TLS alert. An origin that closed with the alert unread reset the connection, which discarded its unsent bytes. The fix of restore-1 hid such resets, and real ones with them.
- **Fix of connector-7.** After the last response, the origin gets only a FIN, and its reset is passed on. An alert in answer to that FIN is EOF. An origin may log the missing alert.
- **Failed attempts at connector-3.** With only a FIN before the response, OpenSSL 3 answered none of 10 requests (closing-4). With that FIN after the response, an origin learned of a client's close after 60 to 77 s,
  and a response that waited for a half-close never ended (exchange-2). Both are undone, so a half-close has the effect of a direct TLS client's.
- **Tests.** `TestAlertInAnswerToTheProxysFINIsEOF`, and `TestLastHTTPSExchangeEndsAsAtTheOrigin`, which replaces the test of restore-1's rule. `TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead` is expected to fail.
