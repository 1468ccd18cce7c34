# policy-4: after `--force`, `pull` dropped the machine's own revocation

- **Found by** the tester of the fixes to publication.
- **Symptom.** A user whom the leaked key had also revoked was served again.
- **Cause.** The fix of operator-9 removed every revocation that a pulled one covered.
- **Fix.** `changes.json` keeps the own revocation that a pulled one widens, and only an equal date marks one as pulled.
- **Test.** `TestForcedRotationRestoresAnOwnRevocationThatALeakedKeyWidened`.
- **Cost.** None.
