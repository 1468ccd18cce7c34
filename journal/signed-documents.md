# Manifest, policy and keys

## Problem

One root-signed manifest held the nodes and the revocations, and every node fetched it within a lookup's timeout. With 1,200 gateways and 50,000 revocations it had
1.73 MB, and of 40 senders behind 80 Mbit/s none finished. `publish` reported success after one directory, and a full disk, a restored backup or one outdated directory
then undid a revocation. Each revocation needed the root key, and no key could be replaced.

## Decisions

The rejected options were reasoned about and not built, unless a commit is named.

| Question | Chosen | Rejected |
|---|---|---|
| Files | One `manifest.json` with both documents; directories strip the policy for senders. One rename commits a change, and copying that file still carries a revocation | Two files: a crash or a forgotten copy separates them |
| Order of changes | One history. Every change signs a new policy, which names the manifest | A history per document. It saves a `pull` on the root key's machine, but needs rules for each pair of versions |
| Compare and swap | The policy lists its predecessors' hashes | Only the previous hash: an offline operator signs several changes per publication, and a directory can miss several |
| Forks that reach a minority | `publish` reads a majority before it writes, and nodes follow a version that a majority holds | Highest serial wins: that was the original fault |
| Revocation | User and issue time, so a reissue keeps the user ID and cell | A new ID for each invitation |
| User ID | A hash of the issuer and a keyed hash of the name | Random IDs: after a restored `users.json`, `revoke` succeeded and revoked nothing. An issuer prefix: random IDs of version 1 fall into it |
| Root rotation | Each key commits to its successor's hash, and strings hold a digest of the chain | A string with only the current key: its thief could prepend links and outrank the successor |
| Disk | Apply at once, write in the background. Only `publish` waits for a disk | Write first, as before |
| Download limit at a replica | 512 updates at a time, each counted until its client disconnects. Half of the slots take only one per source, and first starts are exempt | A plain semaphore around the write: 100 kB fit into a socket buffer, and one slow reader could block everyone. The uploads had such a semaphore, so four stalled connections blocked every `publish` above 8 KiB |

## Wrong guesses

- In `de4e264` a key rotation replaced any earlier document without ancestry, because a leaked key may have signed anything. But a rotation from an old backup, given to
  one node as `--manifest`, then spread and undid revocations. Now only `publish --force` skips the check.
- In that commit `pull` discarded an unpublished root rotation. Repeating it commits to another successor, and a node that had seen the first chain refuses the second
  for ever. `pull` now signs the same chain again.
- Gateways and directories also polled the public manifest, to follow replaced directory keys. That poll could overtake replication and replace a stored policy with
  none. It now sends the node's token wherever the directory has its listed key.

All three were found by reading the code, while the fault scripts passed.

## Results

On a busy 32-core virtual machine. `BenchmarkLargeManifestDownload` gives the first three rows (three runs; its link is a shared rate limiter, not a packet queue).

| With 1,200 gateways and 50,000 revocations | Before | After |
|---|---|---|
| A sender's download | 1.73 MB | 101 kB. Removing the revocations alone leaves 373 kB; gzip and plain JSON give the rest |
| 40 senders behind 80 Mbit/s | None finished | All in 0.60 to 0.62 s, with 1.008 copies each |
| First download at 256 kbit/s | Failed | 3.1 s |
| A gateway's download per change | 1.73 MB | 562 kB |

With 120 gateways and 3 directories as processes, `publish` of 5,000 revocations took 0.24 s, and eight sampled users' flows were reset 1.7 to 4.5 s later. The
gateway checks each session every 5 s. A test counts that a sender downloads no manifest after a revocation.

## Costs

- With two directories, one failure blocks `publish`. With three, two failures also keep a restarted gateway from serving.
- An invitation with three directories has 544 characters, 85 more than before.
- Every change sends the whole policy to each gateway: 0.67 GB at the size above (computed).
- If a fork changes the manifest and reaches only a minority, a sender that fetched it keeps it until the published manifest's serial is higher.
