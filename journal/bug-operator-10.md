# operator-10: a revocation dated two days ahead defeated later commands

- **Found by** the operator tester.
- **Symptom.** After `revoke --id`, (a) a sign-up machine's next invitation never worked, and (b) a restored backup's `revoke` missed the reissued invitation.
- **Cause.** `revoke --id` allows for an issuer's clock that is 48 hours ahead. Only a machine that has that revocation dates its invitations and revocations after it.
- **Fix.** (a) An issuing key can `pull`, and `revoke --id` says that this is needed. (b) `pull` moves an unpublished revocation after a published one that may be postdated.
- **Test.** `TestIssuingKeyCanPullButAReplacedRootKeyCannot`, `TestOnlyAnUnpublishedRevocationCoversAPostdatedInvitation`.
- **Cost.** A leaked issuing key can read the policy, of which its machine already had a copy.
- **No fix is possible without that `pull`.** An invitation from after the revocation has the same bytes as an earlier one from a clock that is ahead, which must be refused.
  `TestInvitationWithoutAPullAfterARevocationByIDIsValid` is marked as expected to fail.
