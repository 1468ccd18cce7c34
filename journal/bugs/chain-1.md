# chain-1: a gateway that a leaked root key had removed could not start after the recovery

- **Found by** the tester of the key rotations. It is a regression from the fix of [runbook-5](runbook-5.md).
- **Symptom.** After `rotate-root` and `publish --force`, each start of that gateway exited with `lists no gateway` and `does not descend`.
- **Cause.** The fetcher left a conflicting rotation to the replicator whenever it had an operator key. A node that its stored manifest does not list fetches before it has a replicator.
- **Fix.** `ManifestFetcher.HasReplicator` states whether one exists.
- **Test.** `TestStartingGatewayThatALeakedKeyRemovedFetchesTheForcedRotation` fails without the fix.
- **Cost.** As in `eb34efd`, an unlisted gateway can take an unpublished root rotation at its start. It serves nobody until a majority confirms its manifest.
