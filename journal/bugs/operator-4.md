# operator-4, operator-9, operator-14, upgrade-4, upgrade-5: `pull` lost or repeated the wrong changes

- **Found by** the operator tester and the upgrade tester.
- **Symptom.** `pull` dropped a rotation or a revocation and exited with 0, signed revocations that `publish --force` had discarded, or kept a root chain that no node accepts.
- **Cause.** It inferred this machine's changes from counters, and took every version beyond the history for an ancestor.
- **Fix.** Beyond the history, the revocations are compared. `changes.json` records which revocations were pulled, and which changes were signed here. A local root chain is used only if it extends the published one; otherwise the policy key is replaced. `pull` names the key files that the result does not use.
- **Test.** `TestImportKeepsTheRotationOfABackupThatLacksOthers`, `TestImportKeepsARevocationThatPrecedesTheHistory`, `TestImportKeepsThePublishedRootChain`, `TestForcedRotationDiscardsTheChangesOfALeakedKeyForGood`.
- **Cost.** One more file, and one more write per revocation.
- **Rejected.** Without the file, a backup that lacks two rotations cannot tell its own rotation from a replaced key.
- **Failed attempt.** Taking every unknown ancestry for a fork made `publish` refuse more than 16,384 changes at once.
  `TestRevocationsDecideBeyondTheHistory` covers that.
