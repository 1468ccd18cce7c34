# record-4: the TCP fallback was very slow at round trips of 2 s and more

Found by the tester who checked a record of requests. On links of 10 Mbit/s, 29 of 40 transfers of 100 kB took over 30 s, against 3 before the fix of core-1. None was reset. **This is only partly fixed.**

**Cause.** A connection may queue one datagram plus what it delivers in 2 s, which hardly grows when a round trip takes longer.

**Fix.** On Linux, that duration is at least twice the kernel's minimum round trip.

**Test.** `TestBacklogLimitGrowsAtALongRoundTrip`.

| Round trips in the duration | Transfers over 30 s, of 40 | Resets on the links of core-1, of 123 | On its long round trips, of 180 |
|---|---|---|---|
| 0 | 29 | 0 | 5 |
| **2** | 16 | 0 | 20, all at 64 kbit/s and 2.5 s |
| 4 | 8 | 0 | 19, two of them at 256 kbit/s |

Each figure is one run. The tester's script allows 4 late transfers, so it still fails. The rest probably comes from the first flight of one datagram.
A larger one reset flows on slow links (bug-core-1.md), and a new connection cannot tell those from fast ones.

**Cost.** More resets at 64 kbit/s with a round trip of 2.5 s. UDP had 14 there, and the earlier first flight of six datagrams had 53 on that set of links.
