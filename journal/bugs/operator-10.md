# operator-10: a revocation dated two days ahead defeated later commands

- **Found by** the operator tester.
- **Symptom.** After `revoke --id`, (a) a sign-up machine's next invitation never worked, and (b) a restored backup's `revoke` missed the reissued invitation.
- **Cause.** `revoke --id` allows for an issuer's clock that is 48 hours ahead. Only a machine that has that revocation dates its invitations and revocations after it.
- **Fix.** (a) An issuing key can `pull`, and `revoke --id` says that this is needed. (b) `pull` moves an unpublished revocation after a published one that may be postdated.
- **Test.** `TestIssuingKeyCanPullButAReplacedRootKeyCannot`, `TestOnlyAnUnpublishedRevocationCoversAPostdatedInvitation`.
- **Cost.** A leaked issuing key can read the policy, of which its machine already had a copy.
- **A late `pull`.** (b) first recognized a postdated revocation only while its date was ahead, so a `pull` after the two days left the user served.
  The policy now lists such dates, at a cost of 14 bytes per command and at most 57 kB. A policy that `eb34efd` has signed lists none. Test: `TestRevocationCoversAPostdatedInvitationWheneverItIsPulled`.
- **No fix of (a) is possible without that `pull`.** An invitation from after the revocation has the same bytes as an earlier one from a clock that is ahead, which must be refused.
  `TestInvitationWithoutAPullAfterARevocationByIDIsValid` is marked as expected to fail.
