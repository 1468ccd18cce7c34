# Gateway CPU time at peak load

Real processes, `peak.toml` at scale 1, 20 s windows, single runs on a 32-core machine that ran other jobs. Identical builds gave 0.66 to 0.71 Gbit/s per core.

| Change | Result |
|---|---|
| Scheduling fields of a path in two cache lines, a prefetch loop, a new plan only when a window blocked, bursts of at least 4 packets | Path planning fell from 15.4% to 3.9% of the profile. The total did not move beyond the noise |
| Polling every 3 ms instead of 0.5 ms | 0.79 Gbit/s per core. At 2 ms one upload fell from 2.8-4.4 to 1.2-1.8 Gbit/s, so the default is 1 ms |
| Huge pages for the heap | 0.67 against 0.66 in the same run. Not adopted |
| One event loop instead of two | It saturated: 630 of 741 Mbit/s |

The roofline assumes bursts and long flows. Peak traffic has neither: a send call carries 3.0 datagrams on average, there are 0.41 received
datagrams per sent one (acknowledgments, uploads, heartbeats), and 360 connects per second. System calls are 44% of the profile, and no other
item exceeds 6%. Longer bursts would save at most half of the 23% spent sending, and would lengthen every relay's queue, so we kept 25 ms.

Sealing an introduction with an anonymous box cost five scalar multiplications in all, and was 56% of a simulation's time during an attach
storm. One key per sender process needs two. The price is that relays can recognize that process across address changes.
