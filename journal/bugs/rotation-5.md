# rotation-5: `publish --force` at old directories misses a new gateway while one is down

- **Found by** the rotation tester.
- **Symptom.** The gateway keeps the leaked key's revocations.
- **Cause.** Since the fix of epoch-3, a rotation counts as forced only if every directory answers as `eb34efd`. That fix also removed this case from its test.
- **Open.** The answers equal those after an unforced rotation, and the earlier majority rule lost revocations. Upgrading one directory and repeating `--force` works.
- **Test.** `TestForcedRotationReachesAGatewayThroughLegacyDirectories`, `TestRepeatedForceAtOneUpgradedDirectoryReachesAGateway`.
