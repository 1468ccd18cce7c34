# api-4: `Shutdown` forgot a connection that had broken earlier

Found by the API tester. The gateway died, `Write` succeeded, the flow broke, and `Shutdown` returned nil.

**Cause.** A loss was recorded only if a close or the shutdown preceded the break, on the assumption that another call would report it.

**Fix.** Every loss is recorded, and so is a written EOF that a broken flow did not deliver.

**Tests.** `TestShutdownReportsAnEarlierLoss`.

**Cost.** `Shutdown` repeats a loss that `Write` or `Close` has already returned.
