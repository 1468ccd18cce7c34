# operator-7: a directory did not follow a change of its port

- **Found by** the operator tester.
- **Symptom.** After `update-directory --address` and `publish`, nobody reached it.
- **Cause.** It bound its port once.
- **Fix.** Without `--listen`, it also binds each port that the manifest lists, repeats a failed bind, and is not ready meanwhile. The old port stays open, because invitations name it.
- **Test.** `TestDirectoryFollowsAChangeOfItsPort`.
- **Cost.** None.

## With one or two directories

- **Symptom.** `publish` failed, because it knew only the new port and the other directories were no majority.
- **Fix.** The policy names each directory's previous ports. Without a majority, `publish` tries them at the listed IP addresses.
- **Test.** `TestOnlyDirectoryFollowsAChangeOfItsPort`, `TestPublishUsesAPreviousPortButNoPreviousIPAddress`.
- **Cost.** One optional policy field. If a firewall or `--listen` blocks the new port, the directory is unreachable until the operator changes that, as one of three already was.
- **Failed attempt.** The first version tried previous ports for any number of directories, and after the change too. It hid a blocked port until all had moved.
- **Rejected.** Also trying the previous IP address: a mistyped address of the only directory would then be published, and cut every node off.
