# operator-2, operator-18: `lirra network` held its lock during input and output

- **Found by** the operator tester.
- **Symptom.** `show | … | revoke --from-file -` hung forever. After `show` in a node's state directory, that node never stored a manifest again.
- **Cause.** Every command created and held `network.lock` from start to end, and a node took that file for proof of the operator's state directory.
- **Fix.** Reading commands take no lock. The others read before it and write after it. A node leaves its manifest alone only if an operator's key is there too.
- **Test.** `TestCommandsHoldNoLockDuringInputAndOutput`, `TestNodeStoresItsManifestBesideAStrayLockFile`.
- **Cost.** None.
