# fork-1, fork-2, recheck-1: a directory misjudged whether its manifest was published

- **Found by** the second tester of the fixes to publication.
- **Symptom.** One that stopped before its next poll later discarded the last copy of a published revocation. One that started from an unpublished `--manifest` never followed the majority.
- **Cause.** A directory learned of a publication only by polling, and took its first manifest for published.
- **Fix.** `publish` tells the directories of its majority before it exits. A first manifest counts as unpublished. The first fix forgot that at a restart, so `published.json` now records it.
- **Test.** `TestDirectoryThatStopsRightAfterAPublicationKeepsItsRevocation`, `TestReinstalledDirectoryWithAnUnpublishedManifestFollowsTheMajority`.
- **Cost.** `publish` uploads the file twice. That shows that the caller has the policy, and directories of `eb34efd` accept it.
