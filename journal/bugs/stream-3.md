# Bytes lost after an application's close were not reported

IDs: stream-3 = proxy-4. The stream and proxy testers found it.

**Symptom.** An application wrote and closed without an error, the origin sent one line, and the upload ended short. The log and the status showed nothing.

**Cause.** `IsBroken` took every reset of the application's socket for its own abort.

**Fix.** After a FIN the bytes are now [delivered](stream-1.md). For every other ending, `transport/flow_result.go` alone decides `HasLostBytes`: bytes of the application are not known to be delivered, and it did not abort.

**Wrong guess.** We first took a reset without a FIN for an abort, and proxy-4's script still failed in 3 of 3 flows. A normal `close` with unread input also sends that reset, and TCP does not tell the two apart.
A reset now counts as an abort only if the application can have had no unread input. Otherwise the sender waits, within the reset's 2 s, for the gateway's delivered offset, so that a complete upload is not reported.

**Tests.** `TestCloseWithUnreadInputReportsOnlyARealLoss`, `TestAbortByTheApplicationIsNoLoss`.

**Cost.** A proxy client that deliberately resets an unfinished upload after the origin has sent a byte is listed as a broken flow. `Conn.Abort` never is.
