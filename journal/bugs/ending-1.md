# Writes to a closed origin vanished without a reset

IDs: ending-1 and ending-2, regressions of [stream-1's fix](stream-1.md). The tester of flow endings found both.

**Symptom.** An origin closed while its output was unread. An application that only wrote saw no reset for over 100 s (ending-1). One that uploaded, half-closed and then read got a clean EOF with no byte delivered (ending-2).

**Cause.** The gateway discarded the bytes and told the sender nothing until its own were delivered. The sender had meanwhile queued the FIN in its kernel.

**Fix.** TCP cannot both fail a write and go on delivering. After a lost byte the gateway resets as soon as the sender has the whole stream, or after 8 s without progress.
The sender then writes no FIN, and continues only while the application reads or once it has finished writing. If the FIN is already in its kernel, it resets after the usual 0.5 s.

**Test.** `TestClientThatOnlyWritesToAClosedOriginIsReset`.

**Cost.** An application that writes to a closed origin and reads nothing for 8 s loses the rest of the download, visibly. On a direct connection it would lose it at once.
