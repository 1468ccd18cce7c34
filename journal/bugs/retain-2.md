# retain-2: an unpublished `add-issuer --restore` undid a published removal

- **Found by** a reading of the fix of [procedure-1](procedure-1.md).
- **Symptom.** The published manifest still listed a removed issuer, as after a merge without the root key. A `--restore` lost a race, or `pull` discarded it. The issuer's users were served all the same.
- **Cause.** A restoration is an entry in the revocations, so merges and gateways kept it from every side of a fork.
- **Fix.** Neither a restoration nor the removal that it has undone passes to another side. A repeated root rotation still takes along the restoration of the key that it retires.
- **Rejected.** Removing the issuer again in each merge that does not list it: `pull --manifest` with an older file would then undo a published restoration.
- **Test.** `TestUnpublishedRestorationDoesNotUndoThePublishedRemovalOfAnIssuer`, whose two cases fail without the fix.
- **Cost.** None.
