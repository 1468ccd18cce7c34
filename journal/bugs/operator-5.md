# operator-5: `invite --reissue` left the previous invitation valid

- **Found by** the operator tester.
- **Symptom.** After the restore of a backup, both invitations worked.
- **Cause.** Only the valid records of `users.json` were revoked.
- **Fix.** It also revokes the ID that the name derives, and the IDs of expired or revoked records, as `revoke` does.
- **Test.** `TestReissueRevokesInvitationsThatABackupLacks`.
- **Cost.** `--reissue` needs `policy.key`, and adds a revocation, also for a new name.
