# rotation-3: a revocation published during a rollback counted as a lost race

- **Found by** the rotation tester.
- **Symptom.** After the next upgrade, nodes discarded it in a fork.
- **Cause.** `eb34efd` leaves `published.json` unchanged, and any other version than that file's counted as unpublished.
- **Fix.** The file also names the stored version. Any other manifest counts as published.
- **Test.** `TestRevocationPublishedDuringARollbackSurvivesAFork`.
- **Cost.** One optional field, and one more write per update. After a crash between the two writes, a lost race's revocations stay in force.

## A version from before the rollback (rollback-3)

- **Found by** the rollback tester.
- **Symptom.** A node stored a version whose `publish` failed. It was published during the rollback, and a later fork discarded its revocation.
- **Cause.** Both files were the same as after a lost race.
- **Fix.** Every release replaces `process.json` at its start. A node with an unpublished manifest leaves that file at its exit, and takes the manifest for published unless it finds the file again.
- **Test.** `TestRevocationStoredBeforeARollbackAndPublishedDuringItSurvivesAFork`.
- **Cost.** If such a version did lose a race, and a rollback or a disk fault removed the file, its revocations stay in force with a warning. The fix needs a writable disk at the start.
