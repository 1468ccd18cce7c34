# stored-manifest: two mistakes with the manifest of a relay or sender

- **Found by** the application tester, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An empty `manifest.json` stopped a relay that started without `--network` | It used the network string of its settings only if the file was absent | It also does so for an unusable file | `TestStartWithAnEmptyManifestUsesTheStoredNetworkString` |
| `lirra connect` in a gateway's state directory replaced its manifest with one without revocations | That command takes no lock | No manifest without a policy is stored beside a `node.key` | `TestSenderInAGatewaysStateDirectoryKeepsItsPolicy` |
