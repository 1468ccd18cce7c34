# fork-3, recheck-2: a restored backup missed the successor of a postdated invitation

- **Found by** the testers of the fixes to publication.
- **Symptom.** `revoke`, `pull` and `publish` exited with 0, and the user was served.
- **Cause.** A revocation of a postdated invitation was dated one millisecond after it, whenever it was signed. The backup therefore repeated the date, or even the policy, of a change that it lacked.
- **Fix.** Such a revocation is dated 48 hours after its signature, so later ones have later dates.
- **Test.** `TestRevocationOfAPostdatedInvitationCoversItsUnrecordedReissues`.
- **Cost.** Each reissue within the two days starts them again.
- **Failed attempt.** Dating `revoke` one millisecond later than a reissue only separated those two commands.
