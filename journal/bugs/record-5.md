# A slow reader that wrote to a closed origin lost the rest of its download

ID: record-5, the part of [stream-1](stream-1.md) that [ending-1's fix](ending-1.md) brought back. The tester of clients' records found it.

**Symptom.** An origin sent 170 to 260 kB and closed. Clients that wrote one byte and read 6 to 40 kB/s got 123 to 154 kB. `eb34efd` and a direct connection lose those bytes too.

**Cause.** The written byte is lost, and only a reset can say so. The sender had queued the FIN in its kernel behind the unsent bytes. A queued FIN cannot be withdrawn, so it reset after 0.5 s to keep the EOF from hiding the loss.

**Fix.** The sender queues the FIN only once its kernel has sent every byte (`SIOCOUTQNSD`, and `TCP_NOTSENT_LOWAT` of 1 for the event). Until then the reset waits for the reader, as it did for larger downloads.
Waiting for the acknowledgment instead would add a delayed acknowledgment's 40 ms to the EOF of ordinary responses.

That was our whole fix at first, and the simulation passed. With real sockets, readers at 10 kB/s or less still lost the rest: their kernel opened no window for over 8 s, so they looked like applications that only write,
which must get their reset within 10 s. `sock_diag` shows the unread bytes of a socket on the same host, and a fall in them now counts as progress too.

| Bytes of 200,000 that a Python client read through SOCKS5, one run | 4 to 10 kB/s | 20 and 40 kB/s |
|---|---|---|
| Before | 124,408 to 125,832 | 125,912 to 127,952 |
| The late FIN alone | 123,520 to 127,608 | All |
| With the unread bytes | All | All |

**Limit.** TCP itself shows a reader's progress only as a window. A reader on another host or in a container that opens none for 8 s can still lose the rest, visibly, unless it has half-closed. So can a local one
while the last bytes are still at the gateway, which sees only credit. stream-1's first fix waited for such readers, and so hid lost uploads (ending-1 and ending-2).
The portable loop has neither query, and keeps the old behavior.

**Tests.** `TestSlowReaderThatWritesToAClosedOriginGetsAllBytes`, `TestWritableEventFollowsTheLastUnsentByte`, and the two `TestTUNDeliversAClosedOriginsBytes`.
