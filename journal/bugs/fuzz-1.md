# A reset before its open leaked the early data

ID: fuzz-1. `FuzzSessionOperations` found it in 5 of 60,000 random programs.

**Cause.** A faulty gateway reset a flow whose open had not left the sender. The ended flow then still sent its open, and buffered its early data in a chunk that nothing freed.

**Fix.** A peer's reset withdraws the open.

**Test.** `TestResetBeforeTheOpenLeavesNoEarlyData`.
