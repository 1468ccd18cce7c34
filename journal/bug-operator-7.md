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
- **Failed attempt (epoch-1).** Commit `c160c78` let `publish` use a previous port at the listed IP address, for one or two directories. We had guessed that a blocked new port could simply be repaired.
  The epoch tester occupied that port and reverted the change: the gateway stayed on the dead port, and served a user who was revoked later. That is worse than a refused `publish`, so we undid it.
  A sound fix needs a new request with which the directory binds the port before it adopts the manifest.
