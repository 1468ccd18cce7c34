# tooling-2: `revoke` after a restore missed an invitation from a newer key

- **Found by** the tooling tester.
- **Symptom.** After a change of the signing key, a reissue and a restore, `revoke` and `publish` exited with 0 and the user was served.
- **Cause.** A user ID depends on the key. `revoke` derived the ID under the current key only if no record was valid.
- **Fix.** It always covers that ID, as `invite --reissue` does.
- **Test.** `TestRevocationByNameCoversAnUnrecordedInvitationOfANewKey`.
- **Cost.** A second revocation, which never expires, for each user of an earlier key.
