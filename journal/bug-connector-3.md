# connector-3, connector-7: the proxy's closing alert cut HTTPS responses

- **Found by** the tester of the connectors. After a half-close, 20 of 20 responses of 600 kB to `GET https://` ended early, with a reset (connector-3). An origin's real reset after the last exchange became EOF (connector-7).
- **Cause.** The proxy ended its requests with a TLS alert. An origin that closed with the alert unread reset the connection, which discarded its unsent bytes. The fix of restore-1 hid such resets, and real ones with them.
- **Fix.** Without an upgrade, the origin gets only a FIN, and its reset is passed on. An alert in answer to that FIN is EOF. The first attempt omitted the alert only before the last response, and kept restore-1's rule.
- **Test.** `TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead`, `TestAlertInAnswerToTheProxysFINIsEOF`, and `TestLastHTTPSExchangeEndsAsAtTheOrigin`, which replaces the test of that rule.
- **Cost.** An origin may log the missing alert.
