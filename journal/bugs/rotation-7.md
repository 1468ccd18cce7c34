# rotation-7: `[network]` accepted keys that a command ignores

- **Found by** the rotation tester.
- **Symptom.** `update-gateway` ignored `region`.
- **Cause.** The table's keys included flags that need the command line.
- **Fix.** It refuses them again.
- **Test.** `TestConfigurationFileRefusesKeysThatASubcommandIgnores`.
- **Cost.** It also refuses them for `add-gateway` and `publish`.
- **Same mistake.** A sender's `region`, at the top level or in the environment, reached `add-gateway` and `add-directory`. They now need the flag. Test: `TestRegionOfASenderDoesNotReachAnAddedGateway`.
