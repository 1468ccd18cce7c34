# rollback-1: a merge that lost a race erased the revocation that a gateway retained

- **Found by** the rollback tester.
- **Symptom.** Only a gateway retained a published revocation. The merge reached it and lost a publication race. The gateway then served the user, without a warning.
- **Cause.** `addMissing` removes a retained revocation once the accepted manifest has it. That manifest was unpublished, so the gateway discarded its revocations when it lost.
- **Fix.** On a gateway, a manifest that takes over a retained revocation counts as published, also in `published.json`.
- **Test.** `TestMergeThatLosesARaceErasesNoRetainedRevocation`, with and without a restart. Both cases fail without the fix.
- **Cost.** If such a merge lost, the gateway also enforced its unpublished revocations. [The fix of that](merge-2.md) replaces this one.
