# api-3, known-1: which undelivered bytes `Close` and `Shutdown` report

Found by the API tester. After an origin's FIN, `Write`, `Close` and `Shutdown` all returned nil with 0 of 10,000 bytes delivered (api-3).
The opposite was already recorded: `Shutdown` could report a TLS closing alert as lost (known-1).

**Cause.** `Conn` had a rule of its own, which excused any number of bytes if the origin's FIN had arrived, and none otherwise.

**Fix.** `Conn` uses the transport's `FlowResult.HasLostBytes`, which excuses exactly one TLS alert before an origin's reset.

**Tests.** `TestBytesWrittenAfterTheOriginClosedAreReported`.
