# epoch-2: an upgrade forgot `publish --force`

- **Found by** the epoch tester.
- **Symptom.** A directory that was down during `--force` under `eb34efd` returned after the upgrade. Gateways enforced the leaked key's revocations again, and `pull` signed them.
- **Cause.** The fix of operator-11 assumed `--force` only while most directories answered with that release.
- **Failed attempt.** A node without `published.json` took its keys for forced. That lost revocations (rotation-1, rotation-4), and is undone.
- **Test.** `TestUpgradeKeepsARotationThatWasForcedWhileADirectoryWasDown`.
- **Open.** The stored state is the same with and without `--force`. Repeating it after the upgrade, before `pull`, works: `TestRepeatedForceAfterAnUpgradeDiscardsLeakedRevocations`.
- **Also rollback-5.** The rollback tester showed the same at a gateway that was down during that `--force`.
