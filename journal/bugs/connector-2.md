# connector-2: an added `Connection: close` made a client omit its upload

- **Found by** the tester of the connectors. An origin answered `Expect: 100-continue` with status 200 and then read the body. Go's net/http reported success, and sent none of its 100,000 bytes.
- **Cause.** [proxy-5's fix](proxy-5.md) added the field, because a client may omit the body and send its next request, which may be for another origin.
- **Fix.** A success is forwarded unchanged. The next bytes are the body unless they begin like a proxy request. Those reach no origin, and the client gets a reset. An added status 100 was rejected: it makes clients upload what they would have omitted.
- **Test.** `TestEarlySuccessIsUnchangedAndItsBodyFollows`. The case "only success" of `TestBodyAfterAnEarlyStatusIsNeverARequest` now expects the reset.
- **Cost.** After such a success, a body that begins with a proxy request line fails visibly, and so does the next request of a client that omits the body and keeps the connection.
