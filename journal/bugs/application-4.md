# application-4: `lirra up` overwrote a real network's manifest

- **Found by** the tester of real applications, with `LIRRA_STATE_DIR` at the operator's directory. The root key signed a manifest with only loopback nodes, so `publish` and `pull` failed.
- **Cause.** `lirra up` took any manifest for that of its own earlier run.
- **Fix.** It refuses a manifest unless that lists a directory on loopback and its own subdirectory `directory-0` exists. No marker file is needed, so the state of both releases still opens.
- **Test.** `TestClusterReplacesOnlyItsOwnManifest`.
