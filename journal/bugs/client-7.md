# client-7: `lirra relay pause --state-dir` paused another relay

Found by the client tester. The configuration file had the `admin` address of the other relay.

**Cause.** The admin address always won over the state directory.

**Fix.** The setting from the source with the higher precedence wins.

**Tests.** `TestStateDirectoryOnTheCommandLineOverridesAConfiguredAdminAddress`.

A crashed node's `process.json` also selected whichever node had its port. `ReadProcessInfo` now requires the state directory's lock to be held (`TestProcessFileIsValidOnlyWhileItsNodeHoldsTheLock`).
