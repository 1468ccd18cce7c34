# proxy-8: flows of interrupted clients stayed open

Found by the proxy tester. With a hung origin, the flows of killed `lirra connect` commands and of reset plain HTTP uploads were still open after 120 s.

**Cause.** Only a read could notice the client's end, and the reading goroutine was blocked or had returned.

**Fix.** Both kinds of connection are checked every 2 s without reading. An interrupted `lirra connect` gives its written bytes 2 s, and their loss is logged and listed (the rest of proxy-4).

**Tests.** `TestAbortedHTTPClientEndsItsFlow`, `TestInterruptedSharedFlowEndsAndReportsItsLoss`, `TestInterruptedStreamsReportUndeliveredInput`.

**Cost.** One more goroutine per such connection. After a signal, `lirra connect` takes up to 2 s to exit.

**Failed attempt.** The first version waited only for the bytes written before the signal. ssh's last bytes race with its SIGHUP, so `TestSSHSessionsLeaveNoSessionAndNoMessage` saw false reports on a loaded machine.
