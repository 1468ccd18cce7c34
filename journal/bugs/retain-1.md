# retain-1, runbook-2: a fork undid a `remove-issuer` of `eb34efd`

- **Found by** a reading of the fix of [procedure-1](procedure-1.md), and by the tester of the operator's procedures.
- **Symptom.** After the upgrade, directories were reinstalled with a changed backup from before the removal. Gateways served that issuer's users, without a warning.
  `pull` also dropped such a removal if it was unpublished.
- **Cause.** That release writes no revocation for a removal, and only revocations survive a fork.
- **Fix.** One side of a fork has removed an issuer if it lacks the key and the last common version listed it. Nodes and merges treat that as a revocation.
  Each change of the manifest records since which serial each issuer is listed, so that this holds after later changes too.
- **Rejected.** Taking every issuer that the published side lacks for removed: a backup from before `add-issuer` would then end all of that issuer's invitations.
- **Test.** `TestLegacyRemovalOfAnIssuerSurvivesAFork` (8 of 8 cases fail without the fix), `TestPullKeepsAnUnpublishedLegacyRemovalOfAnIssuer`, `TestForkFromBeforeAnIssuerWasAddedDoesNotRemoveIt`.
  Real processes with files of `eb34efd` showed the bug, and no longer do.
- **Cost.** One optional field per issuer.
- **Open.** If `eb34efd` has also changed the manifest on the other side, no file shows whether one side has removed the issuer or the other has added it.
  `TestLegacyRemovalOfAnIssuerSurvivesALegacyChangeOfTheManifest` is marked as expected to fail.
