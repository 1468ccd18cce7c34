# Gateway CPU time at peak load

Real processes, `peak.toml` at scale 1, 20 s windows, single runs on a 32-core machine that ran other jobs. Identical builds gave 0.66 to 0.71 Gbit/s per core.

| Change | Result |
|---|---|
| Scheduling fields of a path in two cache lines, a prefetch loop, a new plan only when a window blocked, bursts of at least 4 packets | Path planning fell from 15.4% to 3.9% of the profile. The total did not move beyond the noise |
| Polling every 3 ms instead of 0.5 ms | 0.79 Gbit/s per core. At 2 ms one upload fell from 2.8-4.4 to 1.2-1.8 Gbit/s, so the default became 1 ms until the fix below |
| Huge pages for the heap | 0.67 against 0.66 in the same run. Not adopted |
| One event loop instead of two | It saturated: 630 of 741 Mbit/s |

The roofline assumes bursts and long flows. Peak traffic has neither: a send call carries 3.0 datagrams on average, there are 0.41 received
datagrams per sent one (acknowledgments, uploads, heartbeats), and 360 connects per second. System calls are 44% of the profile, and no other
item exceeds 6%. Longer bursts would save at most half of the 23% spent sending, and would lengthen every relay's queue, so we kept 25 ms.

Sealing an introduction with an anonymous box cost five scalar multiplications in all, and was 56% of a simulation's time during an attach
storm. One key per sender process needs two. The price is that relays can recognize that process across address changes.

## Cache misses and the polling interval

A profile at `5a99718` put about a third of the time on first loads of sessions, paths, ciphers, relays and packet records. On the test machine a random
load from 96 MiB takes 180 to 340 ns if it depends on the previous one, and 23 to 37 ns as one of 16 independent loads.

Other jobs moved the cost of one build between 8 and 11 µs per packet. So each comparison ran two builds as the two gateways of one `peak.toml` run (scale 1, one loop
each, 35 s), and again with the builds exchanged. A value is the geometric mean of such a pair's ratios of CPU time per packet.

| Change | CPU time | Decision |
|---|---|---|
| Per batch, load what every packet needs (session, path, cipher, relay), with a smaller `Path` and the next row | 0.945, 0.949 | Adopted |
| Packet records in slabs of 16, and a load of the flow IDs | 0.983. `confirmTracked` halved in the profile | Adopted |
| Prefetch instructions instead of loads, also for the next segment and the chosen paths | 0.970, 0.979 | In `3a24ee9`. The instructions need assembly, and the brief requires Go, so all these places now use loads |
| Polling every 3 ms instead of 1 ms | 0.88 without the exchange, where identical builds gave 0.97 | 2 ms adopted: a bulk sender wakes 2.7 ms before its relay runs empty |
| Load all paths, relays and outstanding packets of each session | 0.98, 0.97 without the exchange, both overloaded | No gain: the time moved into the loads |
| Profile-guided optimization | 0.98 without the exchange, and five times the allocations | No gain |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap | 0.953 | Not adopted: it guesses the runtime's addresses. The host's `transparent_hugepage=always` should do the same, but was not measured |
| All adopted changes, including those under "Memory" | 0.885, 0.891, 0.900 | |

Whole runs with seeds 41 to 43, alternating between `5a99718` and `3a24ee9`:

| | Before | After |
|---|---|---|
| Gbit/s per core | 0.74, 0.79, 0.79 | 0.87, 0.85, 0.86 |
| Probe p99 (s) | 0.942, 0.923, 0.878 | 0.951, 0.923, 0.861 |
| Operator RSS (MiB) | 228, 233, 227 | 201, 203, 199 |

System calls are now about half of the time, so 1.7 Gbit/s per core would need fewer and longer bursts.

The interval had been lowered to 1 ms because it limited one fast upload to one socket buffer per poll. A write of 128 KiB now cancels the next pause. At 3 ms that
raised a SOCKS5 upload from 1.4 and 1.4 to 3.2 and 2.7 Gbit/s. The longer interval still slows closed loops without network delay: `lirra-cost relay` carries
3.5 to 4.5 Gbit/s instead of 4.2 to 6.0. Cancelling the pause after a send of 128 datagrams in long bursts did not speed up one download (three alternating runs).

## Memory

An object with pointers and over 512 bytes has an 8-byte allocation header, so the 704-byte `Path` took 768 bytes, and its budget 64.

| State | KiB per idle user |
|---|---|
| `5a99718` | 18.8, 19.1, 19.5 |
| Path and budget in 640 bytes, session in 1,024 | 16.9 |
| Also a collection at 20% growth instead of 30%, and a released map of handshake limits | 15.8, 16.4 |
| At 15%, where the collector takes 1.7% of the CPU time at peak load | 15.6, 15.7, 16.1 |

Most allocations in `lirra-cost gateway` were each flow's first confirmed ranges. Sharing that storage lowered them from 0.011-0.013 to 0.003 per packet.
Peak traffic still causes 0.13 per packet. Its heap profile shows flows, paths, handshakes and the Reed-Solomon library.

A relay's 20.3 to 20.5 MiB include 12 MiB of the executable and 1.4 MiB of the C library. With `CGO_ENABLED=0`, as in a release, it is 19.0 to 19.2 MiB.

## Two suspected regressions

- **One-core goodput.** With 128 outstanding requests the core was 77 to 91% busy. With 256 it saturates, and `e87cc30` and `5a99718` are equal: 2.5 to 3.2 and
  2.6 to 3.1 Gbit/s in four runs. With 48, eight commits from `e87cc30` to `95c57a7` rose from 0.9 to 1.0. The limit on a warm start was a wrong guess: removing it changed nothing.
- **SOCKS5 below HTTP.** The HTTP flows reused the session that the SOCKS5 flows had ramped up. On that session SOCKS5 downloads at 5.0 to 5.9 Gbit/s and HTTP at 5.0 to 6.1.
  On a new session `e87cc30` gave 2.9 and 3.1, and `5a99718` 2.7 and 3.2.

## A download regression that did not reproduce

In three alternating rounds of `lirra-cost flow --duration 4s`, `3c08aec` downloaded more slowly than `5a99718` in 10 of 12 pairs, down to 1.5 Gbit/s.
Two of its three runs had also waited far longer for the host's CPUs. Three more rounds on an uncontended host gave overlapping ranges: 3.1 to 3.2 against
3.1 to 3.4 Gbit/s for SOCKS5 on a new session, and 4.8 to 5.3 against 4.7 to 5.6 on a warm one. `docs/performance.md` reports all six rounds.
