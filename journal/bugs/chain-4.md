# chain-4: a gateway that is installed from a lost root rotation follows no later one

- **Found by** the tester of the key rotations.
- **Symptom.** A gateway started with `--network` and an empty disk while one directory held an unpublished root rotation. In 5 of 8 runs it never became ready after the operator had rotated again.
  A gateway whose `--manifest` file has the lost rotation exits at its next start. Both report `root chain names another successor`.
- **Cause.** [Against a majority](runbook-6.md), a node pins only the chain that it has seen published. One that has seen no publication pins its first chain.
- **Rejected.** Pinning nothing until a publication: a replaced root key that has leaked could then give a newly installed node another chain.
- **Remedy.** Delete the node's `manifest.json`, and start it with the current manifest.
- **Test.** `TestGatewayInstalledFromALostRootRotationFollowsTheRepeatedOne` is expected to fail.
- **Since [the set of records](../signed-set.md),** no majority decides. Such a gateway now follows every change of that root key, and the new `next-root.key` repeats the same rotation. `TestNodesAndSendersFollowTheRepetitionOfALostRootRotation` replaces the test.
