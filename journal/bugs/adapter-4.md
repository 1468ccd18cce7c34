# adapter-4: a first start behind dropped packets or a captive portal recovered late

- **Found by** the tester of clients.
- **Cause.** [application-5's fix](application-5.md) listed one error after which a refused flow ends the backoff, that of a failed dial.
- **Fix.** Every error does, except a directory's refusal.
- **Cost.** A sender without a manifest whose flows are refused makes up to two TLS handshakes per second with whatever answers at a directory's address.
- **Test.** `TestRefusedFlowEndsTheBackoffOfAFirstDownloadWithoutALink`.
