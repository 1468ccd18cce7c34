# tooling-10: a failed `invite --reissue` was partly applied

- **Found by** the tooling tester.
- **Symptom.** On a nearly full disk, `show` listed a valid invitation that nobody had, and `invite` refused the name.
- **Cause.** `users.json` is written before the manifest, and stayed after that write failed.
- **Fix.** The command writes the previous records again. After a kill between the two writes, it must still be repeated.
- **Test.** `TestFailedReissueRecordsNoInvitation`.
- **Cost.** None.
