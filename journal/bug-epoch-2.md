# epoch-2: an upgrade forgot `publish --force`

- **Found by** the epoch tester.
- **Symptom.** A directory that was down during `--force` under `eb34efd` returned after the upgrade. Gateways enforced the leaked key's revocations again, and `pull` signed them.
- **Cause.** The fix of operator-11 assumed `--force` only while most directories answered with that release.
- **Fix.** A node that has a manifest but no `published.json` takes its keys for forced.
- **Test.** `TestUpgradeKeepsARotationThatWasForcedWhileADirectoryWasDown`.
- **Cost.** An outdated machine's rotation that is copied into a state directory by hand, instead of passed with `--manifest`, counts as forced.
