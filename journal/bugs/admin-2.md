# admin-2: a failed `rotate-root` left the offline successor key behind

- **Found by** the tester of the operator's tools.
- **Symptom.** After a full disk or a kill, `root.key.new` held the successor, and so did every later backup.
- **Cause.** The key is copied before the commit, and nothing removed an uncommitted copy.
- **Fix.** The failed command removes it, and after a kill the next change does, together with its temporary files.
- **Test.** `TestUncommittedRootRotationLeavesNoCopyOfTheSuccessor`.
- **Cost.** None.
