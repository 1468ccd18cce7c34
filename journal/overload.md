# Overload

Figures are single runs: `overload.toml` in virtual time at scale 0.2 to 0.35, unless noted.

## Accepted flows

The first run broke 778 flows and had a stall of 22 s that nobody reported. There were three causes.

- Uploads and short messages kept every relay's backlog above the allowance of bulk data. A flow that has waited 1.2 s now sends one packet regardless of the pacers.
- That guard first applied only to the blocked queue, so one blocked short flow starved a hundred bulk flows. It applies to both queues.
- The gateway counted resends of bytes that repair had already restored as progress, while the application saw none (18 s, with real processes).
  The receiver now has its own stall timer, and late repair packets are dropped.

At full size one flow still broke. A one-packet message waited for its best path, which bulk data kept full, and blocked the whole short queue
behind it. One-packet messages now also use any path after 30 ms.

## Admission

| Rule | Goodput / capacity | Failed requests, 5 to 35 s after the overload |
|---|---|---|
| Refuse above 1.2 backlogged sessions per relay; no redraws while saturated | 0.67 | 20% |
| Refuse above 0.8; redraws continue | 0.72 | 5.9% |
| Limit the rate of opens to what keeps the backlog constant; no repair packets while saturated | 0.75 | 2.5% |

A threshold on the backlog refuses until the backlog has drained. A limit on the rate admits normal demand sooner. Capacity includes relays
behind symmetric NAT (11%), which only public users can reach, and 15% of the wire bytes are not goodput, so about 0.78 is the ceiling.

## Normal service after the overload

At scale 0.32, 2.4% of the requests still failed from 5 to 35 s after the overload (limit 0.1%), and 69% of the stream segments were late.
Each row adds one change to the last kept one, on seed 1.

| Change | Failed afterwards | Late segments | Kept |
|---|---|---|---|
| Naive: no admission control in cell or session | 63%; goodput 0.66 of capacity, fast relays collapsed 14% of the time, a flow broke | 86% | |
| Offers of spare relays ([relay-window.md](relay-window.md)) | 1.6% | 70% | Yes |
| Every backlogged session may queue the same number of bytes | 2.9% | 52% | Yes |
| A lower threshold alone, 0.45 sessions per relay | 2.6% | 58% | No |
| Start refusals at 0.75, cut the rate at once, and hold 0.375 | 3.8% | 25% | Yes |
| Hold 0.26 | 3.2%; 6.5% of users starved | 17% | No |
| End refusals when attempts fall to half their mean | 0.18% | 26% | Yes |
| Ration a crowded session's flows instead of refusing all | Under 0.1% on seeds 1 to 3 | 25% | Yes |

We first blamed the streams' backlog, and that was only the first of three causes. The controller overshot for 35 s. Once it did not, retries that
outlast the overload by up to 9 s kept it refusing. The last failures belonged to users with 100 downloads, who could open no flow even at 9.5 Mbit/s.

Without the equal queue per session, 33% of the segments were late, and 5.4 to 5.6% of the users starved in two of four runs (limit 5%). It has a cost:
during the overload, the slowest admitted probes took 3 to 4 s beyond their ideal instead of 1.4 s. On `second-fleet.toml` (seed 21) it raises the probe p99 from 1.7 to 2.8 s and failed requests from 0.6% to 1.3%.
With 9,000 bytes instead of 5,000, flows broke.

Those broken flows exposed an older fault. After a path timeout the gateway resent a whole burst, one forced packet at a time, although the receiver had all of it.
The application saw nothing for 9 s. A shorter wait for forced resends did not help (longest stalls 5.2 to 9.2 s). The receiver now answers such a duplicate with its
contiguous offset, which gives 3.6 to 4.0 s.

Users who flood 60 KB requests got the priority of short messages for all of them. A budget of priority per session lowered the others' late segments from 1.5% to 0.1%
in `hostile-users-short-requests.toml` and did not change their probe p99.

## A gateway behind its own socket

A 2 s SIGSTOP of a one-core gateway with 5,000 users at 1 Gbit/s never recovered: 11,604 blackhole verdicts, 85 honest relays excluded,
and flows broken. The socket buffer held seconds of probes, so every timeout fired, and every probe cost an answer.

Slower probes after an outage did not help. The gateway now estimates its input lag as the least queueing delay in any session's
acknowledgments. While it lags it postpones path timeouts, answers a round of probes with one packet, and beyond 0.5 s refuses new flows.
The same test then had no verdict and no broken flow, and was back at full goodput after about 8 s.

## Unequal cells

A small cell that has drawn none of the fast relays can be overloaded while the others are not. A cell under pressure now asks some busy
users to open new flows elsewhere. Four cells of 75 relays (`gateway-paused.toml`), with 10% of the busy users asked every 5 s:

| Rule | Failed requests, seeds 1 and 2 | Late stream segments | Handshakes of 1,125 users |
|---|---|---|---|
| No moves | 0.43%, 0.52% | 17%, 36% | 1,450, 1,446 |
| To a less utilized cell, and home again at once | 0.05% | 13% | 3,747 |
| The same, but not home while home is busier | 0.43% | 17% | 2,567 |
| By backlog per relay instead of utilization | 0.33%, 0.26% | 12%, 22% | 3,107, 2,636 |

Utilization misleads, because capacity includes relays that few users can reach. We kept the last rule and lowered the share to 6% without
measuring it again. The second row failed fewer requests, but it is a single run, and it moves users back and forth.

A pause of 5 s or a synchronized burst also exceeds the backlog target for a moment, so refusals start only after 4 s above it.

## Refusals after a large backlog

After relays had run at a quarter of their rate for 8 s, a cell admitted under 20 flows per second of about 900 until its pressure was down to 0.22. The backlog had driven the limit to 1 per second.
The token bucket stores its deficit as a time, 18 s at that rate, so it granted nothing when the rate rose, and the rate is capped at twice what is admitted.
The deficit is now capped at the burst, and the rate has a floor that grows as the pressure falls below 1. In the unit model, 60 of 60 opens are refused without the cap, and 56 without the floor.
`overload.toml` still passes (seeds 1 and 2).

## Congestion collapse on a starved host

`cold-start.toml` needs about 6 cores. On 4 it carried under a tenth of the offered load, and some runs stayed collapsed after arrivals had stopped. The harness is short of CPU there, but the collapse
was the product's: the emulator's lag raises round trips to seconds, and any shared bottleneck that does so meets the same reactions. We counted one worker's datagrams (625 senders) by cause:

| Per 10 s | Collapsed | Recovered | Change |
|---|---|---|---|
| Packets on suspect paths | 45,000 | 2,800 | 1.5 probe rounds per second and session, after a burst |
| Receipt requests | 43,000 | 1,200 | 0.5 per second and window, after a burst |
| Attach requests; 95% of attaches timed out | 55,000 | 5,000 | The timeout follows the session's RTT and the time to the first challenge |
| Declines received, for 12,000 introductions | 28,000 | 170 | Both are resent once. Each copy of an introduction had drawn its own reliable decline |

Goodput from 35 to 65 s of about 750 Mbit/s offered, real sockets, one run each on a shared machine:

| Build | Mbit/s | Broken flows |
|---|---|---|
| [No exclusions in a congested cell](pooled-relay-state.md#lag-that-outlasted-its-cause) | 6 | 20,263 |
| And the attach timeout by RTT and the single resend | 4 | 21,165 |
| And budgets for receipts and attaches | 18 | 16,445 |
| And the probe budget | 146 | 878 |
| Without the attach budget, and with first probes and silent links exempt from the probe budget (kept) | 291 | 1,365 |
| The same with a fixed attach timeout | 36 | 11,507 |

Bounding one source only let another fill the CPU. Three pairs of simultaneous runs gave 56, 40 and 50 Mbit/s at `0e62f76`, and 213, 168 and 147 at `9b480dd`, which reached 278 to 310 by second 70.
Broken flows were 8,981, 9,444 and 3,586 against 457, 1,981 and 3,903.

Not fixed then (see [cpu-starvation.md](cpu-starvation.md)): the first 30 to 40 s are still nearly lost, and the longest stalls were 12.7 to 17.9 s (before: 10.2 to 15.0 s). The stall timers leave 0.6 to 0.8 s for scheduling, and the
harness's p99 lag is about 0.4 s per step, but we did not show that this explains the longest ones. One of the three runs also had an eviction of 16.4 s.
`gateway-starved.toml` keeps the promises in virtual time, with 8,130 broken flows instead of 6,800 and 1.44 instead of 1.72 wire bytes per goodput byte.

## Copies of refusals

The probes that recheck every loss ([promise-bounds.md](promise-bounds.md)) lowered the goodput of `overload.toml` on real sockets from 75.4 to 74.8% of capacity, below its limit of 75%.
The eviction bound needs them, so we looked for other waste: the cell refuses 4,700 opens per second, and sent each refusal on up to four paths. Virtual time, scale 0.32:

| Goodput / capacity (%) | Seed 11 | 12 | 13 | 14 | 15 | Refusal p99 (s) |
|---|---|---|---|---|---|---|
| `1cffdb8` | 74.7 | 75.6 | 74.8 | 73.5 | 75.9 | 0.26 to 0.28 |
| `199e028` | 74.4 | 75.3 | 74.6 | 72.7 | 75.4 | 0.25 to 0.28 |
| Without the rechecks | 74.9 | 75.8 | 75.3 | 73.3 | 75.6 | |
| With retirement by the sender | 74.6 | 75.4 | 75.2 | 72.6 | 75.1 | |
| **One copy of a refusal while capacity is scarce** | 75.7 | 76.1 | 75.7 | 73.7 | 76.2 | 0.31 to 0.34 |

## Admission by recent share

Virtual time, scale 0.3, one gateway, seed 1, single runs. Rate control changed between rows, so small differences are not the row's own.
The limit on opens refused all users alike, and a gateway saw no backlog in uploads.

| Change | `upload-overload`: goodput, starved, probes refused (%) | `overload`: goodput, starved, failed afterwards (%) |
|---|---|---|
| Before | 69.2, 11.4, 78 | 76.0, 3.2, 0.01 |
| Always admit users below 75% of an equal share in the last minute | 66.2, 0, 45; 34 flows broke | 75.0, 0, 0.19 |
| Count uploads as backlog above 75% load | 71.1, 0.4, 50 | |
| One copy of an open after a refusal; offers for uploaders; an earlier end of refusals | 71.4, 0.2, 50 | 75.9, 0, 0.17 |
| 40% of an equal share | 73.9, 0.7, 59 | 75.9, 0.2, 0.096 |

A larger share admits more probes, but open streams then fall behind and time out after the overload. A probe cannot be told from a page's flow, and users retry pages until they are at their share, so about half of the probes are refused at any setting.
We kept 30%. The unseen seed 11 is worse than seed 1, and both goodput criteria fail on it:

| Build | `upload-overload`: goodput, starved (%) | `overload`: goodput, starved, failed afterwards (%) |
|---|---|---|
| `327d0ea` | | 74.4, 6.6, 0.13 |
| 40% | 72.3, 1.0 | 75.0, 0.3, 0.22 |
| 30%, with weighted sessions and more repair symbols (kept) | 71.0, 1.6 | 73.6, 0.9, 0.08 |
| And offers to every backlogged session of a saturated cell | 71.1, 1.9 | 73.9, 0.8, 0.23 |
| The same at 40% | 70.6, 1.4 | 73.8, 0.4, 0.22 |

So neither the share nor the offers explain the lost 1.3 points. We did not separate the weights from the repair symbols.

A cell of 24 users could never reach the threshold of 16 sessions plus 0.75 per relay. A session now counts once more per eight waiting flows, up to four times.

At the flow limit, an open waits while the recent rate of flow ends predicts room within 5 s. A burst on an idle gateway has no such rate yet, so its opens get 400 ms first.

### Redundancy and slow relays

A dump of the relay table in `upload-overload.toml` (scale 0.15) showed two losses. Relays behind a symmetric NAT carry half of their rate, because only 4% of the users reach them; that is about 5% of the capacity.
And 40 to 55 senders overdrove each slow phone to 15 to 25% loss, until about ten honest ones were excluded. A path's lag now includes the transmission time of its first packet, so an uploader leaves a relay whose share is a packet or two per second.

Factorial runs of 50 s, three seeds; changes in percent:

| Change | Goodput | Wire bytes | Kept |
|---|---|---|---|
| The lag includes the first packet | +1.0 ± 0.1 | -0.4 | Yes |
| At most two copies while capacity is scarce, which a sender infers from a refusal in the last 8.5 s | +0.8 ± 0.2 | -0.6 | Yes |
| Hints divide the rate among all active users | -0.5 ± 0.1 | -0.1 | No |
| Hints fall when the load exceeds the rate | +0.2 ± 0.3 | 0 | No |
| No exclusion of a slow, busy relay | -0.1 ± 0.4 | +0.2 | No. We had expected two points |
| No early resends while capacity is scarce | +0.1 ± 0.1 | +0.1 | No |
| Twice the acknowledgment delay | +0.2 ± 0.1 | -0.3 | No |
| No early acknowledgment of a gap | +0.2 ± 0.3 | -0.2 | No |
| A bulk lag of 1.2 s | -0.1 ± 0.2 | 0 | No |

With the [deleted rules](data-path-ablation.md), at scale 0.3 and seed 1, `overload` rose from 74.1 to 74.9% of the capacity, and `upload-overload` from 71.3 to 73.1%, with 1.6% starved users instead of 2.2%. Both stayed below 75%.

### A flash crowd

The cell of `flash-crowd.toml` runs at only two thirds of its capacity, because the last users wait on slow windows while other relays are idle.

| Offers of spare relays | p99 (s), seeds 1 and 2 | Candidates as lookups per user and second, limit 0.0033 |
|---|---|---|
| After 2 s of backlog | 7.10 | 0.0029 |
| After 1 s, four times as many | 6.30 | 0.0079 |
| After 2 s, only with 2 s of data left | 7.10, 7.39 | 0.0025, 0.0027 |
| After 1 s, only with 4 s of data left | 6.75, 7.03 | 0.0028, 0.0031 |
| The same, 1.4 times as many | 6.62, 6.82 | 0.0036, 0.0038 |

We kept the fourth, as a backlog that will have lasted 5 s, and only while capacity is scarce. On the unseen seed 11 it gives 7.46 s against 7.61 s at `327d0ea`, and both miss the limit on candidates.
