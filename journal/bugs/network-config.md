# network-config: the configuration file refused the flags of subcommands

- **Found by** the tooling tester, as a lead.
- **Symptom.** `expires` under `[network]` was an unknown key, and `LIRRA_FROM_FILE` was not accepted.
- **Cause.** A table's keys were only the flags of its own command. The arguments are checked before the environment is read.
- **Fix.** A table also has the flags of its subcommands.
- **Test.** `TestConfigurationFileSetsTheFlagOfASubcommand`.
- **Not changed.** `--from-file` still needs the command line, and the manual now says so. With a list left in the environment, `revoke $EMPTY` would revoke all of its users.
- **Related.** `publish --force` now needs the command line, because a default must not discard revocations. Test: `TestEnvironmentCannotForceAPublication`.
