# rollback-2: `revoke` of a format 1 ID also revoked the invitation of another key

- **Found by** the rollback tester.
- **Symptom.** After a reissue under the first key and another under a new key, `revoke FIRST_ID` ended both.
- **Cause.** `addFormat1Reissues` appended records without `isFoundByID`, which `RevokeUsers` reads from the last record. It therefore revoked as for a name.
- **Fix.** The appended records have that field set.
- **Test.** `TestRevocationOfAReissuedFormat1IDKeepsTheInvitationOfANewKey`, which fails without the fix.
- **Cost.** None.
