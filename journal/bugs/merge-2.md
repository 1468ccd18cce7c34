# merge-2, merge-3: a gateway's disk differed from what it enforced in a fork

- **Found by** the merge tester.
- **Symptom.** After two restores of all directories and its own restart, a gateway served a user who was revoked between the restores (merge-2).
  It also kept enforcing the unpublished revocation of a merge that had lost a race (merge-3).
- **Cause.** A node had one file for several manifests. It kept the first side of a fork there, and later sides only in memory.
  To protect that file, the fix of rollback-1 counted a whole merge as published.
- **Same mistake.** The revocations of a majority with older keys were only in memory. `takeWrite` looked up the retained revocations by the file's epoch instead of their own.
- **Fix.** `manifest.json` always holds the manifest in use. Each published manifest has a file of its own until a later published one has its revocations.
  `nodePolicy` states the invariants. `takeWrite` and the rules for merges and for races lost across a restart are gone.
- **Test.** `TestGatewayKeepsTheRevocationsOfEveryForkAcrossARestart`, `TestMergeThatLosesARaceErasesNoRetainedRevocation`, and `TestRandomRestoresLeaveExactlyThePublishedRevocations`,
  which failed 11 of 12 seeds before the fix. Both bugs showed on real processes, and no longer do.
- **Cost.** One hard link per publication, or a copy where the file system has none. The warning names `retained-HASH.json`, so `pull --manifest` needs that file instead of `manifest.json`.
  `eb34efd` ignores those files. After a crash between two writes, an unpublished manifest can count as published.
- **Rejected.** Storing the retained manifests inside `manifest.json`: nodes store uploads unchanged, so anyone could add a replaced key's policy to one.
