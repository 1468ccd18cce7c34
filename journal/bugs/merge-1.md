# merge-1: `revoke` missed the reissue of a user from `327d0ea` beside an issuing key

- **Found by** the merge tester.
- **Symptom.** After that reissue, the restore of an earlier backup and a new `issuer.key`, `revoke` said that it covered later invitations. The user was served.
- **Cause.** It derived user IDs only with the key that signs new invitations, although `root.key` was present. So did `invite --reissue`.
- **Fix.** Both use every root key and issuing key in the state directory. Without the first root key nothing can derive that ID, and `revoke` says so.
- **Test.** `TestUnrecordedReissueOfAFormat1UserIsRevokedBesideAnIssuingKey`, `TestRevokeNamesAFormat1UserWhoseKeyIsAbsent`.
- **Cost.** One revocation of 20 bytes per name and further key.
