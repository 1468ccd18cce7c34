# ci-3: `Shutdown` reported a loss for an idle HTTP connection

- **Found by** the search for [intermittent failures](known-33.md). On a loaded host `TestShutdownAfterHTTPSReportsNoLoss` failed four times with "flow broken after 1665 delivered bytes: shutdown", although the origin had every byte.
- **Cause.** The sender first woke the application with a flow's failure, and then checked for an undelivered EOF. net/http closes an idle connection as soon as its read fails, and that EOF could arrive between the two steps.
- **Fix.** The check precedes the wake-up. Bytes that are written until the reset still count as lost.
- **Test.** `TestEOFInAnswerToAShutdownIsNoLoss` failed 10 of 20 runs before, and none of 40 after.
- **Wrong guess.** We first blamed a background close by net/http, and made the test wait for an idle connection. It failed again, and that change is undone.
