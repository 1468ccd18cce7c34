# ending-5: a plain HTTP upload was lost without a report

Found by the tester of the fixes to flow endings. The client wrote 200 kB and closed with an interim response unread. 127 kB arrived, and nothing was logged.

**Cause.** Its kernel sends a reset for such a close, which the proxy took for an abort.

**Fix.** As with SOCKS, a reset is an abort only if the client was sent nothing, and it waits 2 s for the bytes before it.

**Tests.** `TestLossAfterACloseWithUnreadOutputIsReported`.
