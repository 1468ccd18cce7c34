# core-1: transfers over TCP were reset on a link of 64 kbit/s

Found by the core tester. With UDP blocked and no fault, 36 to 39 of 123 flows were reset about 9 s after their start.

**Cause.** Each connection could queue six datagrams before it had delivered anything, and a window has ten. `ss` showed 57 to 78 kB behind an uplink of 8 kB/s, and as much at the relays.
Up to half of the bytes sent were then retransmissions, the kernel's timeouts grew to 10 s, and acknowledgments waited behind all that.

**Fix.** A connection starts with one datagram, at both ends. Its limit still grows with what it delivers.

**Test.** `TestFirstFlightOfAWindowFitsASlowLink`.

Flows reset on real processes, one run per figure. The second set has round trips of 1.2 to 2.5 s.

| Initial datagrams at the sender, at the relay | The tester's links, of 123 | Long round trips, of 180 |
|---|---|---|
| 6, 6 | 55 and 54 | 53 |
| 1, 3 | 23 | 28 |
| 1, 2 | 5 | 28 |
| 2, 2, with a limit of 1 s of delivery instead of 2 s | 1 | |
| **1, 1** | 0, and 0 with BBR | 5 |
| 1, 1, and a silent connection is dialed again after 4 s instead of 1 s | 0 | 13 |
| Over UDP | | 14 |

We suspected those repeated dials too, because up to 25 were pending at once. Making them rarer gained nothing.
All resets that remain with 1, 1 or over UDP had 64 kbit/s in both directions, a round trip of 2.5 s, four uploads and four downloads.

**Cost.** Transfers over TCP start more slowly. Seconds before and after, one run each:

| Link (down/up Mbit/s, round trip) | First 20 kB | First 200 kB | A download of 8 s at the link's rate |
|---|---|---|---|
| 30/10, 80 ms | 0.14, 0.32 | 0.46, 0.79 | 9.7, 11.2 |
| 3/1, 60 ms, 1% loss | 0.18, 0.48 | 0.80, 0.86 | 9.8, 10.1 |
| 4/1, 1.2 s | 1.3, 6.1 | 4.5, 7.5 | 24, 35 |
| 1/0.5, 2.5 s | 2.8, 10.8 | 20, 22 | 35, over 50 |
