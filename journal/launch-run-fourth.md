# The launch run with two workers per cell

**Questions.** In [the last run](launch-run-third.md), eleven workers' tunnels had nearly all failures, after their cells' users had moved. A gateway now [measures its own link](own-link.md) before it gives up users, and [senders stay at the floor](sudden-queues.md) behind a queue.
Two workers per cell halve the worst load of a tunnel, which no real user shares with a whole cell. With those, and with the gateways' machines as they come, is a run at launch size valid, do the promises hold, and which targets remain missed?

**Answers.** **The five promises held through all phases, and no flow broke except those of the killed gateways.** No tunnel had a round trip over 2.2 s.
The run is still **invalid**, and **misses the p99 targets and two of the limits on failed requests**.

## Method

`launch-upgrade.toml` at scale 40, seed 84002 and `a34fbfa`, for 409 core-hours: 114 gateway machines of 3 cores, 4 directories of 4, and 228 workers of 6. `launch-slow-machines.toml` had not passed before it.
Of 236 workers, we left out the eight that needed most CPU time, stolen time included, for 16 s of `peak.toml` before the start. The median needed 39 CPU seconds and those 82 to 96, but the next eight still needed over 76.

**The workers differ from those of all earlier runs, so this run does not show how much of the gain is the code's.** The hosts were busier than in the last run: the median worker had 12% of its time stolen instead of 6%.
Three commits with changes of behavior followed it: the credit after a suspend, the spacing of traversals, which no run across machines uses, and a data race in a buffer's size.

It is invalid for two reasons:

1. Three workers used 87 to 89% of their CPU time, against a limit of 85%. The slowest had 66% stolen.
2. **We lost the files of 101 gateway machines**, by releasing the machines before we saw that those had not been copied. Every criterion below comes from the workers and directories, whose files are complete.
   Lost are those gateways' CPU times and weights, and their origin proxies' own verdict that no dial was incomplete.

## The request, beside its limit

| Steady probes | p50 (s) | p99 (s) | p99 / limit |
|---|---|---|---|
| Limit: the [lower bound](../docs/fleet.md#the-time-table) of the users' links and distances | 0.18 | 0.62 | 1 |
| `de06272` | 0.48 | 2.20 | 3.6 |
| `88884f9` | 0.43 | 1.94 | 3.3 |
| **This run** | 0.45 | **1.62** | **2.6** |

| Milliseconds | Open | Upload | Origin | First byte | Transfer |
|---|---|---|---|---|---|
| A typical probe | 145 | 80 | 71 | 107 | 52 |
| The slowest 1% | 583 | 373 | 139 | 410 | 1,002 |

## The phases

Each triple is the median worker machine, the 90th percentile and the last one.

| Seconds | Phase | Probe p99 per machine (s) | Failed requests | Broken flows | Goodput of offered (Gbit/s) | Lookups/s |
|---|---|---|---|---|---|---|
| 30–100 | Steady | 1.06, 2.1, 5.6 | 0.065% | 0 | 29.9 of 30.0 | 176 |
| 110–120 | 12 gateways killed | 1.2, 4.0, inf | 4.3% | 8.1%, with theirs | 26.7 of 29.5 | 2,364 |
| 120–150 | Still down | 1.1, 2.1, 5.9 | 0.059% | 0 | 29.9 of 30.1 | 442 |
| 150–170 | Restarted | 1.2, 2.1, 6.4 | 0.038% | 0 | 29.8 of 30.0 | 1,502 |
| 170–190 | | 1.1, 2.3, 12 | 0.044% | 0 | 30.0 of 29.6 | 564 |
| 190–220 | Directories down | 1.0, 1.6, 13 | **0.40%** | 0 | 30.1 of 30.1 | 304 |
| 220–250 | | 1.2, 2.7, 12 | 0.061% | 0 | 29.8 of 29.9 | 307 |
| 250–290 | Fiber relays dead | 1.4, 3.0, inf | 0.14% | 0 | 26.0 of 29.7 | 310 |
| 290–310 | Returned | 1.3, 2.5, 6.1 | 0.19% | 0 | 32.4 of 30.4 | 354 |
| 310–330 | | 1.1, 2.6, 7.8 | 0.059% | 0 | 32.7 of 30.2 | 421 |
| 330–360 | No fault for 40 s | 1.4, 3.5, inf | 0.10% | 0 | 30.5 of 30.0 | 530 |
| 360–390 | All gateways upgraded | 1.8, 2.8, 5.8 | 0.075% | 0 | 30.2 of 29.9 | 165 |

In 6.8 million flows there was no wrong byte, silent truncation or overcount. The longest stall was 9.3 s, the origin proxies' hop included, and the slowest eviction took 9.5 s.
The steady state failed no probe and no chat message, 0.02% of the pages, and **0.31% of the video segments**. Flows that broke in seconds 110 to 120 are not attributed to their gateway one by one.

## What the machines did

Mean cores in the steady state. The 13 gateways whose files remain are mostly slow ones, so [the last run](launch-run-third.md#what-the-machines-did) describes gateways better.

| Machines | Cores | Computing | Socket calls | Sending (tunnel and kernel) | Origin proxy | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Workers, first 90% | 6 | 0.79 | 0.54 | 0.88 | | 0 | 0.86 | 2.95 |
| Workers, last 10% | 6 | 0.81 | 0.53 | 0.69 | | 0 | 1.81 | 2.14 |
| 11 gateways | 3 | 0.22 | 0.18 | 0.40 | 0.21 | 0 | 1.07 | 0.93 |

## Why the last were last

Slower machines. The three last workers had a third to two thirds of their own or their gateway's CPU time stolen. A worker's p99 follows the round trip of its tunnel, which is outside the lower bound:

| The tunnel's steady p99 round trip | Workers | Their probes' p99 (s): median, 90th percentile |
|---|---|---|
| Under 20 ms | 57 | 0.95, 1.04 |
| 20 to 50 ms | 74 | 1.03, 1.19 |
| 50 to 150 ms | 76 | 1.25, 1.94 |
| More, or over 1% of loss | 21 | 2.3, 4.9 |

**That is what stands in the way of a p99 of 1.0 s**: a quiet machine gives 0.83 s, and only a quarter of these machines were nearly that quiet. Lirra can move users away from a slow gateway, but not from their own machine.

Without directories, the three last workers had 11 to 37% of their time stolen, and two of them belonged to a gateway that was impaired throughout. A gateway keeps its weight while it reaches no directory. Whether that caused the 0.40% was not traced.

## Wrong guesses

- That eight spare workers would cover the slow ones.
- That closing the paths of relays behind a long queue was needed for this run. It was reverted before it, and no such queue formed.
