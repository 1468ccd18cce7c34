# connector-3: a half-close after `GET https://` cut the response

- **Found by** the tester of the connectors. 20 of 20 responses of 600 kB from Python's http.server ended early, with a reset.
- **Cause.** The proxy passed the half-close on as a TLS alert and a FIN. The origin closed with the alert unread, so its kernel reset the connection and discarded the unsent bytes.
- **Fix.** While a response is outstanding on a connection without an upgrade, the origin gets only the FIN, as from a client that shuts down its own socket.
- **Test.** `TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead`.
