# upgrade-9: the flow log had no source address, and misstated its beginning

- **Found by** the upgrade tester.
- **Symptom.** Without `--egress-source` the column was empty, and the log seemed to begin up to 10 minutes early.
- **Cause.** A record took only the configured source, and the search returned a file's rounded name.
- **Fix.** The writer asks the kernel for the route's source address. The search returns the first record's time.
- **Test.** `TestRecordHasTheSourceThatTheKernelChooses`, `TestLogBeginsWithItsFirstRecord`.
- **Cost.** One socket per destination address and write, outside the event loops.
- **Rejected.** The flow's own socket has no such address after a failed connect, or for UDP.
