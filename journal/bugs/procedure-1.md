# procedure-1, procedure-2: `pull` undid `remove-issuer`

- **Found by** the procedure tester.
- **Symptom.** A restored machine rotated a key and added a directory. `pull` and `publish` then brought a removed issuer back (procedure-1). `pull` also dropped an unpublished removal (procedure-2).
- **Cause.** A removal was only a change of the manifest, so nothing that protects revocations applied to it.
  `pull` also counted majorities only on its own list of directories, which was unpublished, and so took the published manifest for one of two candidates.
- **Fix.** A removal is also an entry in the policy's revocations, and `--restore` is another. Nodes, merges and `--force` treat them like any revocation.
  `pull` takes a manifest for published if a majority of its own list holds it, and no directory reports another side as published.
- **Test.** `TestPublishedRemovalOfAnIssuerSurvivesAFork`, `TestImportKeepsAnUnpublishedRemovalOfAnIssuer`, `TestDirectoryAddedByAnOutdatedMachineUndoesNoPublishedManifestChange`.
- **Cost.** A leaked policy key can end an issuer's invitations until `publish --force`.
- **With `eb34efd`.** Its `remove-issuer` and `add-issuer` write no such entry ([retain-1](retain-1.md)). Its gateways ignore the entry, and follow once a machine with the root key signs a change.
