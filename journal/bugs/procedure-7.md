# procedure-7: a failed command had changed the state directory

- **Found by** the procedure tester.
- **Symptom.** With one free block, `invite --reissue` failed but recorded its invitations. After a failed sync, other commands did not say that their change was stored.
- **Cause.** `changes.json` took the space that restoring `users.json` needed.
- **Fix.** It is written first. An error after the commit names the stored manifest.
- **Test.** `TestReissueWritesTheChangeLogBeforeTheUsers`, `TestErrorAfterTheCommitSaysThatTheChangeIsStored`.
- **Cost.** None.
