# policy-1: `pull` revoked a user's current invitation

- **Found by** the tester of the fixes to publication.
- **Symptom.** After a restored backup or a merge, an old reissue also ended the invitation of a later one.
- **Cause.** The fix of operator-10 took every later published revocation for a postdated one.
- **Fix.** Only a date in the future shows that, and the local revocation must be the one that was signed later.
- **Test.** `TestImportOfALaterReissueKeepsThatInvitation`.
- **Cost.** A `pull` that follows the end of the two days did not widen the revocation, until the policy [listed such dates](operator-10.md).
