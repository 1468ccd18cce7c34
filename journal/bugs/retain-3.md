# retain-3: a gateway that is rolled back during a fork ignores the other side's revocations (open)

- **Found by** a reading of the fix of [merge-2](merge-2.md).
- **Cause.** `eb34efd` does not read `retained-HASH.json`.
- **Why it stays open.** That release has one manifest, and replaces it with that of the directories' majority within a second. No content of the state directory changes that.
  The gateway warns of the fork until the rollback. The files stay, and are in force again after the next upgrade.
- **Test.** `TestGatewayKeepsARetainedRevocationDuringARollback`, marked as expected to fail, and `TestGatewayRegainsARetainedRevocationAfterARollback`.

## Leads of the same reading that lose nothing

| Lead | Result |
|---|---|
| `cp` over `manifest.json` also changes its hard link `retained-HASH.json` | They share a file only until the write that follows the link has replaced `manifest.json`. Until then it is the one copy that the node had before |
| Without `process.json`, an unpublished manifest counts as published | That adds revocations and a warning, as [rotation-3](rotation-3.md) records. The published manifest stays retained |
| `rotate-root` after a failed `pull` omits the forks | The nodes keep their revocations, and the next `pull` merges them. Twelve cases with two and three directories converged with all revocations |
