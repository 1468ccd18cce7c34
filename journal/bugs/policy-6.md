# policy-6: a directory refused a policy in which the operator had repaired operator-1

- **Found by** the tester of the fixes to publication.
- **Symptom.** A directory that started from a manifest of format 1 did not take the published policy.
- **Cause.** A third `revoke` under `eb34efd` gave the user a finite date, which seemed narrower than the converted one.
- **Fix.** Certificates of format 1 have no issue time, so any date covers such a revocation.
- **Test.** `TestDirectoryAcceptsAConvertedRevocationThatWasRepeatedAfterItsOverflow`.
- **Cost.** None.
