# closing-3: a client that wrote its next request before reading was never reset

- **Found by** the tester of the fixes to the connectors. [connector-4's fix](connector-4.md) had caused it after an origin's reset. After an origin's close it was older.
- **Cause.** The proxy waited for the client to read the responses, and meanwhile read nothing.
- **Fix.** A request that no origin can get is discarded, for up to 7 s. Then the reset no longer waits. A first limit of 64 KiB let a pipelined request of 100 kB cut a response that the client was reading, which the next tester found (exchange-5).
- **Test.** `TestUnforwardedRequestFailsAWriterThatDoesNotRead`.
- **Cost, open as shortage-3.** A client that pipelines for over 7 s behind a closing response loses the unread rest of that response, with a reset. The fix stays, because the hang had no end.
  `TestLatePipelinedRequestDoesNotEndTheWaitForAReader` is expected to fail.
