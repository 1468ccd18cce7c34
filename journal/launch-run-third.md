# The launch run after the hold and the continued sessions

**Questions.** [The last run](launch-run-second.md) had queues of up to 100 s in its tunnels, and its upgrade broke 5% of the flows. Since then the credit holds behind a sudden queue, sessions continue through a restart, and the harness keeps the origin proxies' reports.
All of that passes on 21 quiet machines. Only 256 machines have had slow hosts and long queues together. Is a run there now valid, does it keep the stall bound, and what still fails?

**Answers.** It is **invalid, and misses the stall bound and every target except the lookups and the probes without the fiber relays**. The upgrade no longer stands out: it fails 1.4% of the requests, like the minute before it, instead of 6.3%.
The failures are concentrated: outside the gateways' death, three of the 138 worker machines have 78% of them, and eleven have 93%.

## Method

`launch-upgrade.toml` at scale 40, seed 82003 and `88884f9`, on the same sizes of machines as the last run, for 338 core-hours. `launch-slow-machines.toml` had not passed before it.
The run is invalid because an origin proxy's dial took over 30 s and ended after the run. The limits on CPU use and lag held.

## The request, beside its limit

The limit is the [lower bound](../docs/fleet.md#the-time-table) of the users' links and distances.

| Steady probes | p50 (s) | p99 (s) | p99 / limit |
|---|---|---|---|
| Limit | 0.19 | 0.59 | 1 |
| `de06272` | 0.48 | 2.20 | 3.6 |
| `f2b41b5` | 0.46 | 2.51 | 4.2 |
| **This run** | 0.43 | **1.94** | **3.3** |

| Milliseconds | Open | Upload | Origin | First byte | Transfer |
|---|---|---|---|---|---|
| A typical probe | 133 | 72 | 85 | 98 | 42 |
| The slowest 1% | 1,092 | 527 | 131 | 991 | 1,980 |

## The phases

Each triple is the median worker machine, the 90th percentile and the last one.

| Seconds | Phase | Probe p99 per machine (s) | Failed requests | Broken flows | Goodput of offered (Gbit/s) | Lookups/s |
|---|---|---|---|---|---|---|
| 30–100 | Steady | 0.93, 2.2, inf | 0.37% | 0.25% | 29.5 of 29.7 | 285 |
| 110–120 | 12 gateways killed | 1.2, 3.8, inf | 4.8% | 7.9%, with theirs | 27.0 of 29.5 | 1,781 |
| 120–150 | Still down | 1.2, 2.4, inf | 0.90% | 0.26% | 29.1 of 29.7 | 463 |
| 150–170 | Restarted | 1.1, 2.0, inf | 0.71% | 0.12% | 29.3 of 29.9 | 1,142 |
| 190–220 | Directories down | 1.0, 2.0, inf | 0.72% | 0.11% | 29.1 of 29.6 | 341 |
| 250–290 | Fiber relays dead | 1.3, 2.0, inf | 1.4% | 0.54% | 25.3 of 29.4 | 975 |
| 310–330 | 20 s after their return | 1.1, 2.0, inf | 1.6% | 0.16% | 30.4 of 30.0 | 595 |
| 330–360 | No fault for 40 s | 1.3, 2.9, inf | 1.4% | 0.11% | 29.8 of 29.8 | 612 |
| 360–390 | All gateways upgraded | 2.0, 5.3, inf | 1.4% | 0.60% | 27.9 of 29.6 | 716 |

In 6.8 million flows there was no wrong byte, silent truncation or overcount, and the slowest eviction took 11.6 s. The longest stall was **113 s**, in the origin proxies' own hop behind a tunnel's queue. Without that hop it was **11.4 s**.

## What the machines did

Mean cores in the steady state:

| Machines | Cores | Computing | Socket calls | Sending (tunnel and kernel) | Origin proxy | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Gateways, first 90% | 3 | 0.28 | 0.21 | 0.77 | 0.26 | 0 | 0.14 | 1.35 |
| Gateways, last 10% | 3 | 0.28 | 0.21 | 0.62 | 0.26 | 0 | 0.35 | 1.29 |
| Workers, first 90% | 8 | 1.26 | 0.79 | 0.97 | | 0 | 0.62 | 4.36 |
| Workers, last 10% | 8 | 1.44 | 0.80 | 1.27 | | 0 | 1.13 | 3.35 |

## Why the last were last

1. **Slower machines.** The three last workers needed 3.1 to 3.7 cores in the first 20 s, for the work that took most others about 2.2. The tunnel of the slowest received 22,000 packets per second, of the 32,000 that a cell needs.
2. **Healthy gateways gave up their users.** All of a cell's relays and users were behind that tunnel, so its gateway set a rate, and a rate in force counted as the gateway's own delay. Gateways 40 and 94 had no stolen time and a punctual event loop, and fell to a weight of 1% by second 54.
3. **A move triples a worker's packets.** Its users then use other machines' relays, and its relays serve other machines' users, so each byte crosses its tunnel up to three times instead of once. A real network has no such cost.
   All eleven tunnels with a p99 round trip over 10 s belonged to cells that had given up their users. Three such cells were spread over three workers each, and their tunnels stayed fast.

## The stalls of 11.4 s were the harness's

Ten of the eleven listed stalls outside the hop were uploads of which the origin had counted no byte. A congested session delivers a waiting flow's bytes one or two at a time, and the harness needs four to identify a flow.
Without a proxy it counted such bytes as progress, and behind one it did not. Two bytes after 2 s and a reset 9.4 s later give exactly the 11.4 s. It now counts them. That these flows had such progress is inferred, because the run did not record it.
The eleventh was a push of 10.04 s, on the slowest worker. Its tunnel never had a short round trip, which makes the conversion of a proxy's clock uncertain, but nothing shows that this was the cause.

## A network of over 256 machines

**Question.** Two worker machines per cell would halve the worst load of a tunnel, but make over 256 machines. Such a network connects two machines only when they first exchange a packet. How long does that packet wait?

**Answer.** On 270 machines of one core, a first round trip took 21 ms (p99 42) and the next 2 ms. With 27 machines that each contacted all others at once, it took 21 ms (p99 56). That is small beside a request, so the next run uses two workers per cell.
