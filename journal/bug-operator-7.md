# operator-7: a directory did not follow a change of its port

- **Found by** the operator tester.
- **Symptom.** After `update-directory --address` and `publish`, nobody reached it.
- **Cause.** It bound its port once.
- **Fix.** Without `--listen`, it also binds each port that the manifest lists, repeats a failed bind, and is not ready meanwhile. The old port stays open, because invitations name it.
- **Test.** `TestDirectoryFollowsAChangeOfItsPort`.
- **Cost.** None.
- **Limit.** `publish` knows only the new address. If the other directories are no majority, the directory needs a restart with the new manifest.
  Publishing through the old address was rejected: a mistyped address of the only directory would then be published, and cut every node off.
  `TestOnlyDirectoryFollowsAChangeOfItsPort` is marked as expected to fail.
