# ending-7: a closed plain HTTP client kept downloading

Found by the tester of the fixes to flow endings. An origin that read no body and streamed a response sent over 100 MB to a client that had gone. The fix of proxy-6 had caused this.

**Cause.** The proxy discards responses until such a client's bytes are delivered, and had no bound.

**Fix.** It resets the flow after 32 MiB, as the transport does for a socket, and the loss is reported.

**Tests.** `TestDiscardedResponsesAreBounded`.
