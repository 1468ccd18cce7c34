# rotation-2: `revoke` of an ID from `327d0ea` missed the reissued invitation

- **Found by** the rotation tester.
- **Symptom.** It reported later invitations from the same key as revoked, but the user was served.
- **Cause.** The fix of epoch-4 assumed that one key gives a name one ID.
- **Fix.** `revoke ID` also covers the user's derived ID under the same key.
- **Test.** `TestRevocationOfAFormat1IDCoversLaterInvitationsOfItsKey`.
- **Cost.** None.
