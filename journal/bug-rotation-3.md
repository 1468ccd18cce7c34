# rotation-3: a revocation published during a rollback counted as a lost race

- **Found by** the rotation tester.
- **Symptom.** After the next upgrade, nodes discarded it in a fork.
- **Cause.** `eb34efd` leaves `published.json` unchanged, and any other version than that file's counted as unpublished.
- **Fix.** The file also names the stored version. Any other manifest counts as published.
- **Test.** `TestRevocationPublishedDuringARollbackSurvivesAFork`.
- **Cost.** One optional field, and one more write per update. After a crash between the two writes, a lost race's revocations stay in force. A version that a node stored before the rollback still counts as unpublished until it sees a majority with it.
- **Open.** If that version is published during the rollback, a later fork discards its revocation (rollback-3, from the rollback tester). `TestRevocationStoredBeforeARollbackAndPublishedDuringItSurvivesAFork` is marked as expected to fail.
