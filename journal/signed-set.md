# A grow-only set of signed records

## Problem

Each change signed a [whole policy](signed-documents.md), and a majority of the directories chose between two of them. About 2,000 lines recovered what such a vote discarded, and
published bans and denials could still be lost (known-5, runbook-9). One revocation among 50,000 sent 562 kB to each gateway, one invitation among 1.5 million took
7.4 s of CPU time, a replaced root key could still invite, and a lost root rotation stranded senders (runbook-7, chain-4).

## Decisions

[Publication](../docs/publication.md) has the result. The options marked as built were in a first version, which `281441b` has as a patch; the others were only reasoned about.

| Question | Chosen | Rejected |
|---|---|---|
| Replication | A union of signed records | Raft assumes intact disks and online writers. TUF has one writer and no merge |
| The manifest | Whole manifests with a stamp per entry and field; everyone merges concurrent ones | The highest wins (built): a node with an outdated machine's file dropped added nodes everywhere. A record per entry: a sender would verify 1,200 signatures, and could not tell a withheld removal |
| The revision | The number of commands | The highest serial does not grow with a concurrent change, and a sum of serials can fall |
| A replaced root key's manifests | Nodes keep them until `pull` or a checkpoint; senders use one root key at a time | Senders merge them too: the thief could list a gateway after the rotation. Nodes refuse an incomplete rotation: they would miss the new key's revocations |
| A sender's download | The difference to its last manifest, as bytes | Entries inside lookups: the sender's fallback, region and entry searches read the whole list. A difference of decoded entries: an older sender drops unknown fields, and the signature fails |
| Finding the difference of records | Digests of prefixes in signing order | A cursor per connection: `publish` has no state. Order by serial: each change of an offline root machine would resend all later revocations |
| A replaced key's records | Valid, but directories take new ones only from current keys | Void at the rotation: an offline root machine lacks published ones. Valid from anyone: the thief could go on revoking |
| `publish --force` | A root-signed checkpoint, by epoch | A list of distrusted keys: voiding the list's signer would trust them again, so no node could delete anything |
| A replaced root key's invitations | The rotation lists 12-byte digests | A cutoff date, which the thief backdates. Ending all of them, which locks every user out |
| The next root key | Random; its file can repeat the rotation that made it | Derived from the used file (built): any copy of that yields all later keys |
| The user list | bbolt | An append-only file still has to be read for each name. Sharded files lose the atomic bulk change |
| `manifest.json` | One file, rewritten atomically | An append-only log saves the write, but needs recovery from torn tails, and operators copy this one file |

A repeated rotation with only the used `next-root.key` cannot be accepted as a new successor: a thief of that file has exactly the same secrets.

## Wrong guesses

- The design study estimated 1,200 lines fewer. Without tests, the publication has 870 more. It has lost the fork code, and gained the readers of old snapshots,
  the user database, the list of invitations, the merge of manifests and the senders' differences.
- The first version let `publish` succeed although a checkpoint at the directory discarded its records. 25 of 1,500 random histories failed. `publish` now compares the directory's first epoch.
- The checkpoint was only a record. A gateway that a thief had removed could fetch the forced rotation's manifest, but kept the removal. A ported test found it, and the manifest now has the checkpoint too.
- A restored backup's `rotate-policy-key` gave a second key the same epoch, so the replaced key could still publish. The script of operator-4 found it, and the random histories did not.
- bbolt cannot open a file whose first write is torn, so `users.db` gets its name only after that write.

## Why a sender's first download stays whole

With 3 directories and one command per gateway, a real directory sent 1.0 kB for 3 gateways, 4.9 kB for 40 and 12.6 kB for 114. That is 104 bytes per gateway, of which the two keys are 64, so no encoding ends the growth.
At 114 it equals two lookups' responses, or 1.6 s at 64 kbit/s, once per installation.
A sender that took only its three gateways' entries would need a Merkle proof for each, about 0.9 kB in every lookup, and new proofs at each revision to notice a removal.
Concurrent manifests merge field by field and those of earlier releases have no tree, so the whole download would have to stay beside it. A blocked sender also tries any listed gateway at a relay that has changed its cell.
It would pay from several hundred gateways on, and was not built.

## Why the code did not shrink

Without tests, the three packages went from 6,969 lines at `de06272` to 9,622.

| Subject | Lines |
|---|---|
| Blocked networks: carriers, entry relays, forwarding and views | +1,535 |
| The directories' feeds and the health reports | +248 |
| **Publication** | **+870** |

The publication's files lost 1,229 lines and gained 2,099. Of those, 1,031 do what the old code did not: the merge of concurrent manifests (378), the user database (238),
the differences of records and manifests (185), the readers of old snapshots (142) and the list of invitations (88). Even without all of them the packages would be only 160 lines smaller.

`deadcode -test` finds nothing in the module, and a search for repeated runs of five lines finds only declarations in these packages. Two functions that only tests called have left them.
What names earlier releases reads their stored files, except for 13 lines with which a directory lists gateways of `de06272` during a rolling upgrade. Without those, upgraded gateways got no relays.

## Results

| Step | CPU time of `revoke` after 50,000 single revocations |
|---|---|
| First version | 0.17 to 0.18 s |
| No hash per record, no second sort, a streamed write | 0.11 to 0.12 s |
| Also a streamed read and preallocated lists | 0.07 to 0.09 s, and 0.09 to 0.10 s in later runs on a busier host |

About 40% of it is the kernel's, mostly for page faults. Turning the garbage collector off gained nothing measurable. The records added 33 kB to the OpenWrt relay;
with a store that ignores them, it is 66 kB smaller than before. `users.db` has 752 MB for 1.5 million users, three times `users.json`.

Seeds 20,000 to 29,999 of `TestRandomHistoriesLoseNoPublishedChange` passed, with 48 steps each and their files on tmpfs. They published 44,617 commands that no later one could end, including changes of the manifest. 44,493 kept a disk, and all of those ended on every node. The histories stop nodes and replace their disks, but cut no write short.

A rolling upgrade of three directories and three gateways from `de06272` left every node's state equal after each step. Each node was killed twice, all had a stale `--manifest`,
and one an unpublished fork with a higher serial. 180 SIGKILLs of `invite` lost no user; 65 of them left both `users.json` and `users.db`.

## The replaced tests

The author of this change audited the ten deleted files of `internal/discovery`; the labels are model-labelled.

| Deleted file | Its scenarios are now in | Dropped, and why |
|---|---|---|
| `forks_test.go`, `rotations_test.go`, `restored_majority_test.go` | `lost_disks_test.go`, `publication_test.go`, `concurrent_manifests_test.go` | That the loser of a race is forgotten, and that a fork is refused or warned of: both sides now apply. The limited history of hashes is gone |
| `issuer_removal_test.go` | `concurrent_manifests_test.go`; the fixture of `de06272` | Four tests of changes that `eb34efd` signs beside newer nodes |
| `root_forks_test.go` | The same, and `TestUsedKeysDoNotYieldTheNextRootKey` | That a sender gets no unpublished rotation, which was expected to fail. It now loses no gateway through one |
| `retained_revocations_test.go` | `TestGatewayKeepsTheChangesOfSeveralRestores`, `TestSenderInAGatewaysStateDirectoryKeepsItsRecords` | Two tests of rollbacks and old directories |
| `mixed_releases_test.go` | `TestEarlierReleaseIsToldToUpgrade`; the fixtures, with `forced_epoch` | The releases no longer exchange changes |
| The three `random_*_test.go` | `random_histories_test.go` | That unpublished revocations end. Removals of directories and forced rotations after a leak have only fixed tests |

## Costs

- A change that reaches one node takes effect everywhere, also if its `publish` has failed or has never run.
- A majority used to discard a lost root rotation that had reached only a minority. It now stays, so its new `next-root.key` must be saved before `publish`.
- After `publish --force`, other machines' revocations that the root machine lacked have to be repeated. `changes.json` used to tell them from the thief's.
- Manifests of earlier releases have no history, so the highest one wins. The upgrade begins with `pull` and `publish` for that reason.
- A node's first download of records has no compression, and takes 193 bytes for each revocation with a record of its own.

## An independent check

A tester who wrote none of this ran concurrent rotations on real processes, and found two bugs that the random histories do not check for.

| Bug | Fix | Rejected |
|---|---|---|
| `pull` chose the policy key with the later stamp. After a forced rotation from an offline machine, or with a clock that is ahead, that made the leaked key current again | The key in force stays, unless the machine's own later rotation is unpublished | Always the key in force: `pull` would drop a restored backup's rotation |
| `pull` gives the winner of two rotations a second epoch. A checkpoint there discarded what that key had published in its first | A checkpoint keeps the records of the policy key that it names | Asking for another rotation, which discards the same records |

The same check compared the deleted tests with their successors (model-labelled). Beyond the table above, two scenarios are weaker:

- A gateway that alone has a leaked root key's directories followed an unforced rotation. The test now forces it, because otherwise the gateway passes the thief's manifest on, and the nodes warn.
- A node that was down during a `publish --force` of `de06272` dropped the thief's revocations later. After the upgrade it has no checkpoint to receive. In a run it spread them again, until `publish --force` was repeated. The earlier release has not signed that decision, so the upgrade steps ask for the repetition.

Two machines that add a gateway or issuer with one name and different keys get two entries, and a removal by that name ends both. One directory that they add under two names counts twice toward a majority.
