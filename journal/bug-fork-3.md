# fork-3: a restored backup's `revoke` missed the reissue of a postdated invitation

- **Found by** the second tester of the fixes to publication.
- **Symptom.** `revoke`, `pull` and `publish` exited with 0, and the user was served.
- **Cause.** Each revocation of a postdated invitation is dated one millisecond after it, so `revoke` and the unknown reissue had the same date, and after one reissue even the same signed policy.
- **Fix.** `pull` moves a local revocation that ends the user's last, postdated invitation after the published one. `revoke` dates it one millisecond later than a reissue does, so that the policies differ.
- **Test.** `TestRevocationOfAPostdatedInvitationCoversItsUnrecordedReissues`.
- **Cost.** If that revocation was already published by a merge, and the user invited again within the two days, the backup's `pull` revokes the user again.
