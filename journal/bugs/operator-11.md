# operator-11: a refused fork erased published revocations

- **Found by** the operator tester.
- **Symptom.** After a directory's key was replaced from a machine that lacked a revocation, every node adopted that machine's manifest and served the user.
- **Cause.** A node fetched the fork without its policy, and then had the zero version, from which everything descends. Nothing compared revocations.
- **Fix.** A gateway or directory judges each update against its last policy (`identity/node_policy.go`). A directory refuses one that lacks its published revocations, even from a majority, so that `pull` finds them. A gateway follows the directories, enforces both sides, keeps its file, and warns. Signing fails if the decoded result lacks a revocation of its predecessor.
- **Test.** `TestDirectoryKeyFromAnOutdatedMachineErasesNoRevocation`, and `TestRandomOperationsLoseNoPublishedChange`, which runs the real operator, directory and replication code in a seeded order.
- **Cost.** A revocation whose `publish` failed has effect while a directory holds it.

## With a key rotation

- **Symptom.** If the outdated machine also rotated a key, and that manifest gained a majority through a replaced or restored directory, nodes discarded the revocation.
- **Cause.** Nodes and `pull` took every rotation that a majority held for `publish --force`. The two have the same signed bytes.
- **Fix.** A directory records the epoch that `publish --force` sends, and reports it with its version. Nodes and `pull` discard only the revocations of lower epochs.
  Any other rotation is an ordinary fork, so a gateway also enforces the revocations of a listed directory with older keys.
- **Test.** `TestRotationFromAnOutdatedMachineAtAReplacedDirectoryErasesNoRevocation`, `TestDirectoryWithOlderKeysKeepsTheLastCopyOfARevocation`, `TestRandomRotationsDiscardRevocationsOnlyIfForced`.
- **Cost.** Two optional fields in the version response, one in `published.json`, and one more request per directory in `pull`.
  What a leaked key has published at a directory that missed the rotation stays in force until `publish --force`.
  While all directories run `eb34efd`, the old rule applies, because `--force` would otherwise have no effect on gateways.
- **epoch-3.** That exception first applied to a majority of `eb34efd`, with which the epoch tester erased a revocation on upgraded nodes. Test: `TestRotationAtALegacyMajorityErasesNoRevocation`.
  During an upgrade, `--force` now reaches upgraded gateways only once an upgraded directory has accepted it, or all directories answer.
- **Wrong guess.** We first rejected this design, because an ordinary rotation must win against a leaked key's revocations at a minority.
  It still does unless that directory takes them for published, and then `--force` is the documented command.
- **Rejected.** Signing the override into the policy: `publish --force` would need a key, and the root machine may be offline.
  Letting `pull` keep its own copies of pulled revocations after an unforced rotation: if the only directory is replaced after `--force`, it would sign the leaked key's revocations again.
- **Open.** While all directories run `eb34efd`, every rotation counts as forced. That release neither records `--force` nor compares revocations, so a gateway gets the same bytes with and without it.
  The opposite rule would leave no remedy against a leaked key. Only upgrading a directory adds the missing fact. `TestUnforcedRotationAtOnlyLegacyDirectoriesErasesNoRevocation` is marked as expected to fail.
