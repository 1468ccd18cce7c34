# epoch-4: `revoke` of an earlier user ID ended the current invitation

- **Found by** the epoch tester.
- **Symptom.** After a root rotation and a reissue, `revoke OLD_ID` without `--id` also revoked the new ID.
- **Cause.** It added the ID that the current key derives from the record's name.
- **Fix.** It does so only if the operator gave the name.
- **Test.** `TestRevocationOfAnEarlierIDKeepsTheInvitationOfANewKey`.
- **Cost.** None.
