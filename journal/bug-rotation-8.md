# rotation-8: an empty report waited over 20 s for a paused directory

- **Found by** the rotation tester.
- **Cause.** The fix of epoch-6 started no timer after an empty report.
- **Fix.** It starts one of 7 s, which covers a directory's 5 s wait for gateways.
- **Test.** `TestEmptyReportEndsTheWaitForAPausedDirectory`.
- **Cost.** A later answer loses against the empty report.
- **Result.** The report takes 12 s instead of 23 s. The tester's script allows 10 s, and still fails.
