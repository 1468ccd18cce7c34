# The launch run's conditions on one machine

`de06272` passed its scenarios on one machine and [failed at launch size](launch-time-table-de06272.md). Slow gateways alone reproduced the stranded relays, but that system recovered.
The goal was a scenario in which it fails as it did there, with the failure that outlasts the faults.

## Result

`launch-slow-machines.toml` has five gateways of 200 relays. Two are paused for 40% of the time and pass 60% of their datagrams. A quarter of the users and relays share a link
with about 85% of the rate that they would use, and a tenth of the users have a quarter of their rate for 30 s. Every queue holds a minute.
All figures are of `de06272` with this harness, in virtual time at scale 1 unless stated, and each is one run. Lookups are scaled to 150,000 users.
The first two rows come from a repetition of each seed's first minute, after the steady criteria were corrected (see the wrong guesses).

| | Launch run | Seed 7 | Seed 8 | Seed 9 | Seed 7, no slow machines | Target |
|---|---|---|---|---|---|---|
| Steady probe p99 | 2.2 s | 6.4 s | 6.2 s | 5.2 s | 0.90 s | 1.0 s |
| Failed when steady: probes; pages; streams | 0.29% of all requests | 0.3; 1.6; 21% | 0; 2.4; 20% | 0.1; 2.3; 22% | 0 | 0.1% |
| Failed from 20 s after the gateways' restart, and without directories | 2.2 to 2.5% | 5.0% | 4.3% | 0.37% | 0 | 0.1% |
| Failed probes; pages without the fiber relays | 12% of all requests | 18; 26% | 21; 32% | 8; 23% | **1.3; 1.4%** | 1% |
| Failed 20 to 40 s after the last fault | 9.4% from 0 to 40 s | 1.5% | 9.5% | 0.76% | 0.03% | 0.1% |
| **Failed 40 to 70 s after the last fault** | **7.7%** | **1.3%** | **3.0%** | **4.0%** | 0.01% | 0.1% |
| Longest stall | 83 s | 23.7 s | 23.2 s | 26.0 s | 8.3 s | 10 s |
| Flows broken from 10 s after the gateway's death | Up to 1.3% per phase | 1.6% | 5.3% | 1.3% | 0 | 0.01% |
| Flows refused as overloaded, in the whole run | | 6,259 | 6,306 | 4,991 | 196 | |
| Lookups per second: steady; in the worst phase | 1,400; 3,900 | 2,040; 9,020 | 2,244; 10,081 | 1,695; 7,918 | **1,029; 2,684** | 500; 2,500 |

The mechanism is that of the launch run. The slow gateways stay impaired, and keep 230 to 550 users and 120 to 150 relays each, which they use to about half.
The healthy cells lack those relays, so they have no headroom for the remaining users. One cell is saturated and refuses flows while others have room:
50 s after the last fault on seed 8, the saturated cell had a load of 197 for a capacity of 245 Mbit/s, and the others 247 of 330, 240 of 331, 84 of 172 and 83 of 193.

**Not reproduced, or not shown:**

- The lasting failure is a sixth to a half of the launch run's, and needs 40% slow gateways where that run had about 10%. On seed 8 it had nearly ended after 70 s; on seed 9 it was growing.
  The steady state is worse than at launch size.
- The stalls reach 26 s instead of 83 s. They come from the starved link, which is scheduled, whereas the launch run's tunnels were saturated by Lirra's own traffic.
  There a moved user's datagrams began to cross machines. Here a link's members are independent of the cells, so a move adds no load to it.
- **Without slow machines, `de06272` still misses two criteria narrowly**, and the advisory lookup rates, in bold above. The limits are the launch targets and were not relaxed.
- No version passes yet, so that a good design can pass is an estimate. The slow gateways need not carry any new flow, because the others have no CPU limit.
  Behind a tighter link and without slow gateways, `de06272` itself nearly meets the criteria (the last row of the full runs below).
  The least certain part is the flows that open on a slow gateway in the first seconds. With the placement and window changes up to `749a7fe`, the first minute of seed 7 without any fault had a p99 of 2.6 s, and 0.7% timed out.

### Real sockets

`run --scale 0.2 --gateways 5 --gateway-loops 1 --workers 2 --seed 7`, once each. **Both runs are invalid**: other work kept the machine at 100% CPU, and the first had a p99 lag of 61 ms. Cells of 40 relays also fail more by themselves.

| | Failed 20 to 40 s after the last fault | 40 to 70 s | Probes; pages without fiber | Longest stall | Broken flows |
|---|---|---|---|---|---|
| Slow machines | 11.4% | 2.5% | 15; 31% | 24.1 s | 1.7% |
| None | 0.03% | 0.15% | 0; 1.3% | 8.2 s | 0.03% |

## Settings tried

Rates are datagrams per user and second. A gateway or a link of users carries about 32, and a link of a quarter of the users and relays about 77.
A slow gateway is paused for 40% of the time, 40 ms at a time. Queues hold 60 s and serve both directions unless stated.

**Full runs:** the faults and times of `launch-short.toml` at scale 1, with four gateways of which one is slow (rate 19.2), and the starved link from second 120 to 150.

| Tight link's rate; seed | Steady p99; failed | Without directories | Probes; pages without fiber | 20 to 40 s after | 40 to 70 s after | Longest stall | Broken |
|---|---|---|---|---|---|---|---|
| No slow machines; 1 | 0.84 s; 0.08% | 0 | 0.34; 0.55% | 0.04% | 0.12% | 8.0 s | 0 |
| 65; 2 (the slow gateway is the killed one) | 2.10 s; 0.65% | 0.16% | 8; 17% | 0.23% | 0.14% | 25.8 s | 1.1% |
| 62; 4 | 2.23 s; 0.76% | 0.04% | 11; 14% | 0.05% | 0 | 23.8 s | 1.1% |
| 60; 3 | 2.48 s; 0.76% | 5.5% | 15; 23% | 1.2% | 0 | 27.0 s | 1.2% |
| 62 without a slow gateway or starved link; 3 | 1.00 s; 0.06% | 0.01% | 2.1; 5.1% | 0.19% | 0 | 8.1 s | 0 |

One slow gateway of four matches the launch run's steady state and its phase without fiber better than the chosen setting does, but it recovers.

**Short runs:** only the fiber relays are lost, from second 50 to 90. The last column is 40 to 70 s later.

| Scale; gateways; seed | Setting | Steady p99 | Failed without fiber | Longest stall | Failed later |
|---|---|---|---|---|---|
| 0.25; 1; 1 | The gateway at 36, without pauses | 0.85 s | 0.05% | 2.1 s | 0 |
| | A quarter of the users at 33, with a queue of 5 s | 1.92 s | 0.09% | 3.5 s | 0.16% |
| | The same users at 40, and at 12 for 20 s | 0.85 s | 10% | 13.0 s | 0 |
| 0.4; 4; 1 | One slow gateway at 24 | 1.36 s | 0.16% | 3.0 s | 0 |
| | At 16 | 2.12 s | 0.82% | 3.7 s | 0.15% |
| | At 24, and a tight link at 70 | 1.88 s | 0.23% | 3.1 s | 0.85% |
| 0.4; 4; 2 | At 19.2, and a tight link at 65 | 2.86 s | 16% | 3.7 s | **4.9%** |
| | At 24, a link at 80, and its relays at 12 while the fiber is lost | 1.63 s | 22% | 3.5 s | 0.02% |
| | At 24, a link at 80, and all its hosts at 24 from second 60 to 90 | 1.63 s | 19% | 9.3 s | 0.20% |

**Stalls:** scale 0.07 and seed 1, with one link limited from second 20 to 50.

| Behind the link | Rate; direction; queue | Longest stall | Broken | Failed 20 to 50 s later |
|---|---|---|---|---|
| A quarter of the users | 8; both; 60 s, 10 s, 5 s | **23.5**, 13.0, 9.3 s | 6.5, 8.9, 9.0% | 0.7% |
| | 6; in | 9.3 s | 9.5% | 0.7% |
| | 2; out | 13.7 s | 8.0% | 0.7% |
| All users | 8; both | 23.3 s | 22% | 0.7% |
| A quarter of the users and relays | 20, both; 12, in; 12, out | 9.3 s each | 9.3 to 10% | 6.3 to 7.8% |

The long stalls that were listed belong to long polls, whose response waits in the queue while the session still receives older datagrams.

## Wrong guesses

- **A deep queue alone would collapse for good.** It does not: at 85% of the demand, the relays' pacers keep the queue under 0.2 s, and after a severe limit the system recovers within about 40 s.
  The lasting failure comes from capacity that placement strands. The link only removes the slack that would hide it.
- **Scale 0.4 would predict scale 1.** The 4.9% of cells with 100 relays became at most 0.14% with 250 relays.
- **A steady window could end at the gateway's death.** It then counts the long polls that the death breaks: 0.47% failed without any slow machine. The steady criteria now name the short classes.
- **Timers keep their order.** The first queues scheduled datagrams of one instant with equal deadlines, which reordered them. Behind a gateway's link without any loss or queue, that alone
  halved the goodput of `de06272`, kept the gateway impaired, and failed 20 to 40% of the requests. Runs with that defect were discarded, and a test now checks the order.
  The product's reaction to reordering within 1 ms deserves its own test.

## Design of the queues

| Option | Verdict |
|---|---|
| Each worker emulates its share of a link | Rejected without a run: one fiber relay would exceed a worker's share, and the result would depend on the worker count |
| The kernel's traffic control | Not in virtual time, and needs privileges |
| One word per queue, the time at which it becomes idle | Chosen. Worker processes share it through a mapped file. In virtual time one world runs all queues, which adds up to 1 ms and keeps results independent of the threads |

`every-slow-key.toml` gives nearly the same result in both modes: a probe p50 of 1.01 and 1.02 s, and a goodput of 4.70 and 4.57 Mbit/s (one run each, before the fix of the order).
