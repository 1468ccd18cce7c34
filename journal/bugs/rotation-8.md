# rotation-8: an empty report waited over 20 s for a paused directory

- **Found by** the rotation tester.
- **Cause.** The fix of epoch-6 started no timer after an empty report.
- **Fix.** The wait ends 7 s after the last directory was first tried or completed a handshake. That covers a directory's 5 s wait for gateways.
- **Failed attempt.** Counting the 7 s from the empty report took up to 13 s.
- **Test.** `TestEmptyReportEndsTheWaitForAPausedDirectory`, which detects only the original wait.
- **Cost.** A later answer loses against the empty report.
- **Result.** With a paused gateway and one of three directories paused, four commands on real processes took 7.0 to 9.1 s.
