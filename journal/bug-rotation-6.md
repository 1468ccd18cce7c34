# rotation-6: a manifest change by `eb34efd` erases the removed issuers

- **Found by** the rotation tester.
- **Symptom.** `add-issuer` then accepts a removed key without `--restore`.
- **Cause.** That release omits unknown fields of the manifest and the policy when it signs.
- **Open.** No fix was attempted: it needs a record outside the signed files.
- **Test.** `TestRemovedIssuerIsRefusedAfterALegacyManifestChange`.
