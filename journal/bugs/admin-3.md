# admin-3: an unusable `--manifest` stopped a node that had a stored one

- **Found by** the tester of the operator's tools.
- **Symptom.** With that file deleted or truncated, gateways and directories did not restart.
- **Cause.** Every read error was fatal.
- **Fix.** With a stored manifest it is a warning. A valid manifest of another network is still an error.
- **Test.** `TestNodeWithAStoredManifestIgnoresAnUnusableManifestFile`.
- **Cost.** None.
