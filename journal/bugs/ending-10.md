# ending-10: `lirra connect` exited before its output was acknowledged

Found by the tester of the fixes to flow endings. On a TCP socket, a reader that paused for 420 s got 131 of 300 kB and a reset.

**Cause.** As in proxy-10, the kernel resets a closed socket whose bytes stay unacknowledged.

**Fix.** The command waits until they are acknowledged, the connection ends, or it gets a signal.

**Tests.** `TestConnectOutputStaysOpenUntilItIsAcknowledgedOrReset`.
