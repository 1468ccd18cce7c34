# Why slow machines failed requests

## Problem

`launch-slow-machines.toml` failed on seeds 7, 8 and 9: a steady p99 of 2.7 to 3.3 s, 13 to 16% of the streams failed when steady, 1.7 to 2.3% of the flows broke, and stalls lasted 12 to 16 s.
In [the second launch run](launch-run-second.md), half of the gateways reported impairment, and the median machine never recovered.

[prototypes/request-trace.diff](prototypes/request-trace.diff) prints each request with its gateway and link, and each cell and queue every 2 s. All simulated figures are single runs unless stated.

## Attribution

| Symptom | Who | Cause |
|---|---|---|
| Failed streams and pages when steady | Only users of the two slow gateways | Their sessions got a tenth of their share of the gateway's rate |
| Steady p99 | Three quarters of the probes over 1 s were at slow gateways, most others behind the tight link | Users left from second 24 to 60. The tight link had a standing queue |
| Broken flows of the tight link's users, and late failures | Users of healthy gateways | That queue was 0.2 s from second 50 on, and 2 to 3 s after the gateway's death |
| Three quarters or more of the broken flows, and the stalls | Only the starved link's users | Small packets fill its queue to 27 s |

Without slow gateways, the tight link alone gives a p99 of 0.98 s (seed 7), against the limit of 1 s.

## Sessions starved under the rate

A turn sent what the pacers admitted in one instant, and cost at least a third of an interval. A backlogged session had turns of 60 packets and used one.
Its estimate of the user's link had also fallen to 0.1 to 0.7 Mbit/s, for the queue behind the pausing gateway. Each made the other worse.

One slow gateway with 750 users, seed 7. The count is that of the stream requests of seconds 10 to 20 that had not finished at second 35:

| Variant | Unfinished |
|---|---|
| Before | 59 |
| Data may use the third that the turn has paid for | 15 |
| **Also: a late event loop shows that the queue is the gateway's (chosen)** | 5 |
| Instead: every rate up to 500 packets per second shows that | 11 |

## Relays behind a shared queue never slowed

A late heartbeat was ignored if 24 of the cell's last 64 were 16 ms late. A loaded cell has about a fifth that late, so a quarter of the relays behind one queue sufficed, however long it was.
`peak.toml` at scale 0.4, three gateways of which one dies at second 25, and the tight link at 62 packets per user and second:

| Variant | Queue at seconds 30; 36; 40 | Median probe behind the link, seconds 35 to 45 |
|---|---|---|
| Before: half of all heartbeats were ignored | 0.82; 1.31; 1.05 s | 5.3 s |
| None is ignored | 0.74; 0; 0.05 s | 0.83 s |
| 24 must have half of the delay | 0.81; 0.01; 0.02 s | About 1 s |
| 36 must have half of it | 0.76; 0.03; 0 s | 0.84 s |

We chose 32, the median. The peak is the failover itself: about 260 packets per user, half of them to the dead gateway's relays.

## What the launch run's gateways measured

| Question | Answer from the samples |
|---|---|
| Were the low weights wrong? | Mostly not. Before 23 of the 26 falls, the machine had lost at least 19% of its CPU time for 20 s. The idle cores were not available to it |
| Does the users' side count as the gateway's delay? | Yes. A rate in force counts as 25 ms, whoever has the queue. Gateways without stolen time reported 26 ms for minutes. That set `impaired`, but at most three weights |
| Does moving users slow the others? | Yes. The other gateways had 38% more sessions, and the median worker's tunnel went from 48,000 to 80,000 packets per second. A user or relay that leaves its first cell no longer shares a machine with its peers |
| Why was there no recovery? | The users of 20 to 23 gateways stayed away, and moved relays never return. From second 300, 83 to 96% of the slow gateways' samples with a low load had a rate in force, which includes [the long queues](gateway-rate.md) |
| The upgrade | It reset those 23 weights, so their users were sent home in the middle of it. The weight is now in the checkpoint |

A rate in force still counts, because a gateway cannot otherwise notice a full link of its own. In a real network a queue at the users' side is common to all cells, and raises the median.

## An earlier reaction that moves no more users

Of 121 episodes above 20 ms in that run, 28 lowered a weight. Of the 42 above 33 ms, which takes a rate and a late loop together, 22 did, and the median one lasted 30 s more.
So that class is worth a quick reaction, if the users stop leaving when it ends. We replayed [the recorded delays](stable-weights.md) of both launch runs, without feedback:

| Time counts | The weight falls | Cells moved: first run; second | Excess delay avoided |
|---|---|---|---|
| Double at 60 ms (before) | At once; users leave in 25 s | 20; 31 | 9%; 39% |
| 1 + (excess / 20 ms)^4 | The same, and they stop with the excess | 20; 31 | 23%; 48% |
| The same, at most 5 times | Over 10 s, while the excess lasts | 25; 31 | 27%; 54% |
| **The same with 22 ms (chosen)** | Over 14 s | 21; 30 | 22%; 50% |
| The same with 25 ms | Over 14 s | 18; 29 | 20%; 48% |

The price is that a gateway with a mild delay needs 44 s instead of 30 to lose all its weight.

## Idle senders lengthened the starved link's queue

An idle sender connected its standby after 1 to 6 s of silence, whatever the cause. It now waits for a prompt answer. The starved link alone, with 94 users behind it and three gateways, on seeds 7 and 8:

| Variant | Longest queue | Broken flows |
|---|---|---|
| Before | 14.2 s; 5.6 s | 364; 143 |
| **An idle sender needs a prompt answer (chosen)** | 6.8 s; 4.8 s | 165; 117 |
| No failover at all, on an earlier commit and seed 7 | 5.2 s | 125 |
| No connect while the session reports congestion, the same | 7.5 to 8.0 s | 242 to 296 |

The last rule came too late: behind a queue of 3 s, an idle session has seen nothing but silence.

## Result

Seed 8 ran without the changes for long shared queues, and seed 7 with the first of them. Neither had the rule for idle senders.

| Criterion | Before: seeds 7; 8 | After | Limit |
|---|---|---|---|
| Steady probe p99 | 2.86; 2.75 s | **1.17; 1.17 s** | 1 s |
| Failed streams when steady | 15.5; 13.0% | 0; **0.21%** | 0.1% |
| Failed pages when steady | 0.71; 1.54% | **0.43; 0.49%** | 0.1% |
| Failed from 120 to 150 s | 0.65%; passed | 0.056; 0.018% | 0.1% |
| Failed pages without the fiber relays | 1.5; 0.6% | **1.16**; 0.89% | 1% |
| Failed 20 to 40 s after the last fault | 0.51; 0.42% | **0.37; 0.49%** | 0.1% |
| The same 40 to 70 s after it | 0.23; 0.11% | 0.028; 0.016% | 0.1% |
| Longest stall | 15.7; 16.3 s | 9.3; **15.6 s** | 10 s |
| Broken flows from second 70 | 1.7; 2.3% | **1.6; 1.6%**, all behind the starved link | 0.01% |

Seed 9 ran only to second 105, at `26850113`, which has all those changes: a p99 of **1.05 s**, a longest stall of 9.3 s, and **0.18%** of the pages failed. **1.6%** of the streams did, mostly because the killed gateway was a slow one that still owed them.
The starved link's queue reached 8.5 s instead of 27, and still broke nearly all flows behind it.

What stands in the way of the rest:

- **The p99.** The limit has no slack: without slow gateways it is 0.98 s. The slow cells keep 40% of the streams, which cannot move, and use only 60% of their relays between their pauses. The others therefore run at 90% instead of 80%.
- **Pages when steady.** They began in the first 20 s at a slow gateway, whose 85 Mbit/s give each of about 130 busy sessions 80 kB/s. That is 2.4 MB within the timeout, for all flows of a user. The requests that such a flow would have sent next fall into the steady window.
- **After the fiber relays' loss.** The remaining relays have about 880 Mbit/s for a demand of 890. Large pages of the two fullest cells time out until second 220.

[Two further changes](prototypes/flow-weights-and-scarce-needs.diff) were rejected. Up to four shares of the rate for a session with many waiting flows cut the pages over 10 s by a third, but not the timeouts.
A need that follows only the load while the fleet has a backlog changed nothing on two seeds without slow gateways.

## The placement's targets

The scenario is `gateway-faults.toml` of [prototypes/request-log.diff](prototypes/request-log.diff), with the slow gateways of `gateway-slow.toml` from second 0.
Cells of 80 are scale 0.64 with eight gateways and seed 671. Cells of 350 are scale 1.4 with four gateways and seed 672. [docs/placement.md](../docs/placement.md#measurements) has their figures.

| Scenario | Seeds | Result |
|---|---|---|
| `gateway-slow`, scale 0.64, eight gateways | 661 | Passes: 0.003% failed, and a p99 of 1.15 times the ideal |
| `users-far-from-relays`, scale 0.3 | 661 | Passes: none failed, and a p99 of 1.22 s |
| `small-cells`, scale 0.25, ten gateways | 661 to 663 | **One of three passes:** 0, 0 and 0.66% failed; 1.51, 1.41 and 1.54 times the ideal p99, against 1.5 |
| The death of one of four gateways, scale 0.32 | 681 to 683 | A pooled p99 of **1.57 s** in the next 10 s, as before, against 1.3 s |

## Wrong guesses

- **That the budget of redirects limited the evacuation.** Idle users were checked in batches, and the reserve for active users let half of the budget through.
- **That the tight link's queue came from base delays that moved relays had measured behind it.**
- **That the simulation had an easy gain.** Its profile is flat: the largest entry is 8% of cache misses.

## After all changes

Seeds 7, 8 and 9 at `1afec1c5` keep the stall bound, at 9.3 to 9.4 s, and meet the limits without the fiber relays. They still fail the steady p99 (1.09 to 1.17 s) and the broken flows (1.3 to 1.6%).
Seeds 8 and 9 also fail 0.4% of the steady pages, and 0.18 and 0.33% of the requests 20 to 40 s after the last fault. Seed 9 fails 2.2% of the steady streams.
