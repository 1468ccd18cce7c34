# The launch run after the stable weights

**Questions.** A replay of recorded delays says that the new weights move a tenth as many users, but it has no feedback. Do they stay stable on real machines, whose delay depends on the moves?
Do the masking and the upgrade in place work across machines? A quarter of the launch size is the least with enough gateways for several slow ones.
At full size: does the run still collapse once sessions back off on a shared queue, and does an upgrade of all 114 gateways keep their flows?

**Answers.** It no longer collapses: 2.4% of the requests fail 40 to 70 s after the last fault, against 28% in [the run before](launch-run-281441b.md) and 7.7% with `de06272`.
It still **misses every target except the steady lookups**, and its steady state is no better than that of `de06272`. **The upgrade of all gateways broke 5% of the flows.**

## Method

`launch-upgrade.toml` at scale 40, seed 82003 and `f2b41b5`, on 256 machines for 313 core-hours. `launch-slow-machines.toml` had not passed before it.
Workers had 8 cores instead of 6, so **a part of the gain over the earlier runs may be the machines'**. The run is invalid, because reports of the origin proxies were lost on two workers. On one, a round trip of 100 s probably exceeded the 60 s after which the event loop ends a silent connection. On the other, reports were still in transit 45 s after the end. That hop now has no such timeout, and the wait is 2 minutes. The limits on CPU use and lag held.

A run at a quarter of the size came first, at `f3e94db` on 66 machines. It was invalid for CPU use and lag, and did not collapse either: a steady p99 of 2.1 s, and about 1.2% of failures at the end.
Its upgrade failed 13% of the requests, broke 2.4% of the flows and caused 9,600 lookups/s.

## The request, beside its limit

The limit is the [lower bound](../docs/fleet.md#the-time-table) of the users' links and distances.

| Steady probes | p50 (s) | p99 (s) | p99 / limit |
|---|---|---|---|
| Limit | 0.19 | 0.60 | 1 |
| `de06272` | 0.48 | 2.20 | 3.6 |
| `281441b` | 0.50 | 3.22 | 5.6 |
| **This run** | 0.46 | **2.51** | **4.2** |

| Milliseconds | Open | Upload | Origin | First byte | Transfer |
|---|---|---|---|---|---|
| A typical probe | 142 | 78 | 91 | 104 | 47 |
| The slowest 1% | 1,138 | 562 | 125 | 785 | 4,752 |

## The phases

Each triple is the median worker machine, the 90th percentile and the last one.

| Seconds | Phase | Probe p99 per machine (s) | Failed requests | Broken flows | Goodput of offered (Gbit/s) | Lookups/s |
|---|---|---|---|---|---|---|
| 30–100 | Steady | 1.1, 2.9, inf | 0.42% | 0.06% | 29.2 of 29.7 | 404 |
| 110–120 | 12 gateways killed | 2.1, 7.1, inf | 4.6% | 8.3%, with theirs | 26.4 of 29.5 | 2,108 |
| 120–150 | Still down | 1.6, 2.7, 6.2 | 0.18% | 0 | 29.5 of 29.7 | 402 |
| 150–170 | Restarted | 2.1, 7.6, inf | 0.31% | 0.004% | 28.3 of 29.8 | 1,021 |
| 170–190 | | 1.2, 2.4, 30 | 0.37% | 0.02% | 30.2 of 29.7 | 351 |
| 190–220 | Directories down | 1.2, 7.3, inf | 0.73% | 0.40% | 28.7 of 29.5 | 1,074 |
| 220–250 | | 1.2, 5.1, inf | 1.0% | 0.19% | 29.1 of 29.9 | 669 |
| 250–290 | Fiber relays dead | 2.1, 4.3, inf | 1.7% | 0.62% | 23.7 of 29.2 | 653 |
| 290–310 | | 2.2, 5.1, inf | 2.4% | 1.2% | 28.9 of 30.0 | 736 |
| 310–330 | | 2.6, 7.7, inf | 2.2% | 1.0% | 27.5 of 29.8 | 657 |
| 330–360 | No fault for 40 s | 4.7, inf, inf | 2.4% | 0.15% | 28.8 of 29.9 | 632 |
| 360–390 | All gateways upgraded | 11, inf, inf | **6.3%** | **5.1%** | **17.0** of 28.1 | **13,953** |

In 6.8 million flows there was no wrong byte, silent truncation or overcount, and the slowest eviction took 11.4 s. The longest stall was **55 s**, or 42 s without the hop through the origin proxy.
The 16 stalls that the result lists are on three workers whose proxy reports never arrived. They may be the harness's, but nothing shows that, so promise 3 counts as failed.

## What the machines did

Mean cores in the steady state:

| Machines | Cores | Computing | Socket calls | Sending (tunnel and kernel) | Origin proxy | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Gateways, first 90% | 3 | 0.25 | 0.21 | 0.69 | 0.27 | 0 | 0.34 | 1.25 |
| Gateways, last 10% | 3 | 0.22 | 0.19 | 0.40 | 0.26 | 0 | 0.91 | 1.03 |
| Workers, first 90% | 8 | 1.19 | 0.80 | 0.93 | | 0 | 1.06 | 4.01 |
| Workers, last 10% | 8 | 1.36 | 0.88 | 0.93 | | 0 | 2.24 | 2.57 |

## Why the last were last

1. **Slower machines.** The last workers had 20 to 50% of their CPU time stolen, or their gateway was impaired.
2. **Queues in the tunnels.** Twelve paths between a gateway and the worker with most of its relays had a p99 round trip over 20 s, and up to 100 s; 39 had in the run before. Each tunnel is one thread, and 37% of the bytes between users and relays crossed machines.
   We first blamed a queue in front of all of a worker's users. The samples of the three paths that we traced show otherwise: the worker still received 24,000 to 66,000 packets per second, while the gateway fell to between 300 and 15,000.
   A worker whose users have left its gateway carries about three times the packets, because each byte then crosses two tunnels. A real network has no such cost.
3. **Too many gateways count as slow.** From second 60 at least a tenth had a weight of 1%, and late in the run 50 to 63 of the 114 reported impairment. The median machine's p99 rose from 1.2 to 4.7 s and did not return.
4. **The upgrade.** We blamed the new sessions that every cell starts at once. [A simulation](session-restarts.md) later found another cause: each new process reported an empty cell, so the fleet moved its relays, and it had lost the gateway's rate.

## Wrong guesses

- That an upgrade which keeps every flow of a full cell on one machine would keep them on many.
- That stable weights would lower the steady p99 below that of `de06272`.

## The simulation of slow machines

`launch-slow-machines.toml` on seeds 7, 8 and 9, from `281441b` to `4823aae`: the longest stall fell from 25 s to 12–16 s, and the phases with 19 and 27% of failures are gone.
Two measures got worse. Broken flows rose from 1.2–1.3% to 1.7–2.3%, nearly all within 40 s of the gateway's death, and the failures 40 to 70 s after the last fault from 0.06–0.16% to 0.11–0.23%.
