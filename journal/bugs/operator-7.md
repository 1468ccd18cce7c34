# operator-7: a directory did not follow a change of its port

- **Found by** the operator tester.
- **Symptom.** After `update-directory --address` and `publish`, nobody reached it.
- **Cause.** It bound its port once.
- **Fix.** Without `--listen`, it also binds each port that the manifest lists, repeats a failed bind, and is not ready meanwhile. The old port stays open, because invitations name it.
- **Test.** `TestDirectoryFollowsAChangeOfItsPort`.
- **Cost.** None.

## With two directories

- **Symptom.** `publish` failed, because it knew only the new port and the other directories were no majority.
- **Fix.** The policy names each directory's previous ports. Without a majority, `publish` asks there that the new port be bound, and repeats its check at the new address.
  That request stores nothing, so an occupied or blocked port is never published.
- **Failed attempt (epoch-1).** Commit `c160c78` published through a previous port. We had guessed that a blocked new port could simply be repaired.
  The epoch tester occupied that port and reverted the change: the gateway stayed on the dead port, and served a user who was revoked later. That is worse than a refused `publish`, so we undid it.
- **Rejected.** Publishing through the previous IP address: a mistyped address of the only directory would cut every node off.
- **Test.** `TestOneOfTwoDirectoriesFollowsAChangeOfItsPort`, with an occupied, a blocked and a free port.
- **Cost.** One optional policy field and one request, which `eb34efd` refuses. A port of a failed `publish` stays bound until a restart.

## With one directory (open)

- **Failed attempt (runbook-8).** The same request also moved the only directory. The tester of the operator's procedures restarted it right after the publication, which closed the old port.
  The gateway never learned the new one, and served a user who was revoked later, in 6 of 6 runs. `publish` therefore sends the request only if another directory answers at its listed address.
- **Rejected.** Binding the previous ports at every start: they include ports that were tried and belong to other services, which the directory could then take at boot.
  A sound fix needs the directory to store the ports that it has served, and a way to give one up.
- **Test.** `TestOnlyDirectoryFollowsAChangeOfItsPort` is marked as expected to fail.
