# runbook-9: after a restore of the operator and the only directory, the warning's remedy ended no fork

- **Found by** the random runs of the tester of the operator's procedures.
- **Symptom.** Both were restored from before a published key rotation, and the directory received a change that the gateway lacked. The gateway recommended `pull` and `publish`, which exited with 0 and changed nothing.
  After a restart it never became ready. The directory also lacked published denials.
- **Cause.** The gateway had the last copy of the published manifest, and rightly refused the older keys. `pull` asks only the directories, and the warning named a gateway's file only if that was not its current manifest.
- **Fix.** The warning names the gateway's `manifest.json` if the majority has older keys than the published ones. `pull --manifest`, `pull` and `publish` then end the fork with the revocations of both sides.
- **Test.** `TestWarningNamesTheLastCopyOfAPublishedRotation` fails without the fix.
- **Open.** The bans and denials since the backup are lost, with or without a rotation, until the operator repeats them. A gateway takes them from the majority, and here no directory has them, as in `known-5`.
  To keep them, nodes and `pull` would have to tell a lost denial from a lifted one across a fork, and the policy records no lifting. That was not attempted. `TestRestoreOfTheOnlyDirectoryAndTheOperatorLosesNoPublishedDenial` is expected to fail.
- **Since [the set of records](../signed-set.md),** no majority decides. It is closed, and `TestGatewayKeepsTheChangesOfSeveralRestores` covers it.
