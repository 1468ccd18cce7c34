# A killed sender's origin stayed blocked for 68 s

ID: stream-15. The stream tester found it.

**Symptom.** After SIGKILL of a sender whose applications read at 20 kB/s, the origin's writes blocked for 67 to 69 s.

**Cause.** Bytes beyond the credit are not pending, so the flow had no timer.

**Fix.** Such a flow breaks 9.4 s after its peer's last packet, if its reader had progressed in the 10 s before that packet. The script's five origins are reset after 9.3 s.

**Test.** `TestOutageResetsTheWriterOfASlowReaderButNotOfAStoppedOne`.

**Cost.** A gateway cannot tell a sender's death from the user's outage. A slow transfer therefore breaks in an outage of about 8 s or more, as a fast one does; it used to survive if nothing was in flight.
A flow whose reader stopped earlier counts as idle: it survives the outage, and its origin learns of a killed sender after 68 s.
