# operator-11: a refused fork erased published revocations

- **Found by** the operator tester.
- **Symptom.** After a directory's key was replaced from a machine that lacked a revocation, every node adopted that machine's manifest and served the user.
- **Cause.** A node fetched the fork without its policy, and then had the zero version, from which everything descends. Nothing compared revocations.
- **Fix.** A gateway or directory judges each update against its last policy (`identity/node_policy.go`). A directory refuses one that lacks its published revocations, even from a majority, so that `pull` finds them. A gateway follows the directories, enforces both sides, keeps its file, and warns. Signing fails if the decoded result lacks a revocation of its predecessor.
- **Test.** `TestDirectoryKeyFromAnOutdatedMachineErasesNoRevocation`, and `TestRandomOperationsLoseNoPublishedChange`, which runs the real operator, directory and replication code in a seeded order.
- **Cost.** A revocation whose `publish` failed has effect while a directory holds it.
- **Still open.** If the outdated machine also rotates a key, and that manifest gains a majority through a replaced or restored directory, nodes take it for `publish --force` and discard the revocation. The two cases have the same signed bytes: `--force` is not signed, because `publish` needs no key.
  Letting directories record `--force` was designed and rejected: a leaked key's revocations at a minority, followed by an ordinary rotation, give the same state, and there the rotation must win.
  `TestRotationFromAnOutdatedMachineAtAReplacedDirectoryErasesNoRevocation` is marked as expected to fail.
