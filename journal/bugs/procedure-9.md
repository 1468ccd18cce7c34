# procedure-9: no command merged a changed backup from before a root rotation

- **Found by** the procedure tester.
- **Symptom.** `pull` needed the lost keys, and `rotate-root` refused their successor.
- **Cause.** `rotate-root` knew only the backup's root chain.
- **Fix.** Such a `pull` fails, stores the published manifest as `manifest.pulled.json`, and recommends `rotate-root`. That continues it, with the local revocations.
- **Rejected.** A `pull` that succeeds and signs the revocations later: a `publish` in between would succeed without them.
- **Test.** `TestRootRotationMergesABackupThatLacksTheCurrentRootKey`.
- **Cost.** One temporary file.
