# client-2: a blocked plain HTTP upload kept the sender from stopping

Found by the client tester. The sender still ran 45 s after SIGTERM.

**Cause.** Only the response goroutine reset the flow at a shutdown, and it had already ended.

**Fix.** The goroutine that watches the client, added for proxy-8, does so for as long as the flow is in use.

**Tests.** `TestCloseDoesNotWaitForABlockedUpload`.
