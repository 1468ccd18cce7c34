# rotation-6: a manifest change by `eb34efd` erases the removed issuers

- **Found by** the rotation tester.
- **Symptom.** `add-issuer` then accepts a removed key without `--restore`.
- **Cause.** That release omits unknown fields of the manifest and the policy when it signs.
- **Fix.** A removal is also [an entry in the revocations](procedure-1.md), which that release keeps.
- **Wrong guess.** That a fix needs a record outside the signed files.
- **Cost.** After such a change, `show --json` lists that entry among the revoked user IDs.
- **Test.** `TestRemovedIssuerIsRefusedAfterALegacyManifestChange`.
