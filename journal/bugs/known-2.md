# nginx with BBR cuts very slow downloads

ID: known-2, recorded in [flow-buffers.md](../flow-buffers.md). **Open.**

Downloads from a default nginx with BBR shared 2 Mbit/s, on real processes.

| Build | Origin's round trip | Downloads | Seconds | Timeouts per run |
|---|---|---|---|---|
| `eb34efd` | Loopback | 32 of 7.8 kB/s | 400 | 1, 2 |
| With [stream-4's fix](stream-4.md) | Loopback | 32 | 400 | 2 |
| The same | Loopback | 64 of 3.9 kB/s | 150 | 64 |
| The same | 10 ms | 64 | 400 | 0 |
| With reads that grow only by the flow's rate | Loopback | 32 | 400 | 0, 4 |

**Cause.** Beside the gateway, BBR measures gigabits per second even with a window of 8 KiB. Its congestion window reaches 150 segments and the send buffer 1.08 MB, against 0.36 MB at 10 ms.
Linux wakes nginx only after a third of that has drained, and never shrinks the buffer.

**Failed attempt.** A flow's reads grow to 224 KiB, which adds up to 29 s without progress at this rate. Keeping them near 64 KiB made no difference beyond that between runs, and was not kept.
flow-buffers.md lists the attempts with smaller windows. Only later acknowledgments would lower BBR's estimate, and a socket has no option that delays all of them.

**Test.** `TestNearbyWriterWithBBRKeepsASmallSendBuffer`, marked as a known failure.
