# runbook-10: root rotations of a restored backup left a state directory that no command repaired

- **Found by** the random runs of the tester of the operator's procedures.
- **Symptom.** After a restore, `rotate-root` with outdated successor keys built a second root chain. `pull` then demanded the lost `root.key` and named no remedy, and `rotate-root` refused the published successor. Nothing could be published.
- **Cause.** `Import` and `RotateRoot` recognized a missing root rotation only by a longer chain. The local chain was as long as the published one, or longer.
- **Fix.** They test whether the local chain starts with the other one. `pull` names `rotate-root`, which continues the published chain and keeps the local revocations.
- **Test.** `TestRootRotationMergesABackupWithAConflictingRootChain` fails without the fix.
- **Cost.** Invitations that the discarded root keys have signed never become valid, and must be issued again.
