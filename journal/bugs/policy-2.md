# policy-2, policy-3, policy-5: the loser of a race stayed in conflict

- **Found by** the tester of the fixes to publication.
- **Symptom.** A directory kept the losing policy for good. With another directory down, `pull` continued that one and undid an `undeny`; a restored directory gave it a majority, which erased published changes; and a gateway's warning outlasted every remedy.
- **Cause.** The fix of operator-11 protected every revocation that a node had seen, also an unpublished one. `pull` broke ties by the order of the directories.
- **Fix.** A node protects only a policy that it has seen at a majority, which `published.json` records for a restart. It enforces other forks only until all directories agree. `pull` continues the longest fork.
- **Test.** `TestLoserOfARaceLeavesNoConflict`, `TestUndecidedImportContinuesTheLongestFork`.
- **Cost.** One more file on each node. See bug-fork-1.md for the gap that this first left.
- **Random test.** It now also expects replication alone to end a lost race, and passes 1,000 seeds.
