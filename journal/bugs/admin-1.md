# admin-1: an interrupted command signed a partial list

- **Found by** the tester of the operator's tools.
- **Symptom.** Ctrl-C on a pipeline into `revoke --from-file -` revoked 409 of 600 names, and a user whose name was a prefix of the last one.
- **Cause.** Every command caught the stop signals, and those of `lirra network` never looked at them. The producer's death was an ordinary EOF.
- **Fix.** Before it reads a list or takes the lock, a command restores the signals' default effect. The state directory already had to survive a kill.
- **Test.** `TestInterruptedCommandSignsNoPartialList`.
- **Cost.** None.
- **Rejected.** Checking the context races with the EOF, because a goroutine cancels it.
