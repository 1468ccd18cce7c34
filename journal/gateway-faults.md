# Gateway and directory faults

## Problem

After 9 of 90 gateways were killed at launch size, directory requests peaked at 28,300/s, or 1.9 per affected user. The target allows 0.33.
A 5 s pause failed 0.19% of a run's requests.

Unless stated, each figure is one run in virtual time with seed 1 and the traffic of `peak.toml`. "Requests" are directory requests per user of the
fleet and second, and "p99" is the probes' p99 divided by the ideal. Differences in p99 below about 0.05 mean nothing.

## Causes

We expected lookups for the dead cell. Counting by cause showed otherwise:

| Cause | Evidence | Change |
|---|---|---|
| Introductions to the dead cell's relays | 1,600 for 860 users in 4 s | No directory request while relays answer and none delivers |
| Everyone fails over at once | 548 of 860 lookups in one second | Users without a pending open spread over 5 s |
| A batch behind a symmetric NAT looked like a small cell, which is polled every 2 s | 440 such lookups in 30 s without any fault (half rate) | 12 public relays count as a sample |
| A rescue attaches public relays, and the review then retired the old members | 597 of 600 members were public after a pause, against a quarter of the relays | Those relays are retired first |
| A paused gateway took its queued input for overload | It refused the opens that had waited | The lag must last 1 s |
| After a restart all paths start their probation at once | The capacity estimate of a cell of 308 relays fell from 417 to 305 Mbit/s; 408 without probation | Three paths at once, then one per second: 409 |
| A dead second choice took 4 s to skip | By the code | 1.5 s without a handshake answer |
| Every standby had a fresh lookup budget | 60 to 70 lookups in 2 minutes at a failing directory | One backoff per sender: at most 8 |

The first pacing of probations was worse than none: capacity fell to 254 Mbit/s and 176 requests broke. An attachment that the gateway has never used
expires after 10 s, so the delayed paths failed. Such members are now retired. That run also had stalls of up to 14.5 s, with the stall timers of `fb86231`.

Retiring public relays has a price. Windows have more phones, and their churn raised an idle user's traffic from 143 to 156 bytes/s (`idle-or-dead.toml`, scale 0.32).
A keepalive rotation of 19.5 s instead of 18 s gives 145. In the same scenario, offers after a burst peaked at 0.047 requests; a quota of 1% of a cell's users per table gives 0.023.

Not built: cached candidates for the second gateway. They would need refreshing all the time, for a rare fault.

## Before and after

One of four gateways killed, or one of three paused or restarted, with 320 relays and 1,200 users each:

| | `e015ba1` | `fb86231` |
|---|---|---|
| Peak requests after a kill | 0.343 | 0.056 |
| After a 5 s pause | 0.415 | 0.074 |
| After a restart within 1.5 s | 0.175 | 0.008 |

With two of ten such gateways killed (`8cda495`) the peak was 0.041, or 0.21 per affected user. From 10 to 30 s after the kill, 0.02% of requests failed and the p99 was 1.20 to 1.22.
Opens that are sent before the sender notices the outage still fail, because a transmitted open cannot move.

## Gateway ablations

`b3980de`, 1,000 relays, four gateways. One is killed at 20 s and restarts at 45 s. Each row removes only what it names. Balance is `cell_balance_ratio` from 70 to 80 s.

| Removed | Edit | Failed, 30-45 s | p99, 30-45 s | Peak requests, 20-45 s | Balance |
|---|---|---|---|---|---|
| Nothing | | 0 | 1.16 | 0.058 | 0.77 |
| Naive: the next three together | | 17.5% | infinite | 0.075 | 0.95 |
| Senders' failover | `failoverDelay`, `connectDelay` = 1 h | 23.7% | infinite | 0.031 | 0.97 |
| Relays' failover | `failoverTimeout` = 1 h | 0 | 1.25 | 0.058 | 0.95 |
| Rebalancing | `starvedDuration` = 1 h, `balanceExponent` = 0, `spareUserCount >= 1` false | 0 | 1.19 | 0.051 | 0 |
| Failover order | `connectAfter` sorts the ranking by ID after the first choice | 0 | 1.26 | 0.060 | 0.68 |
| Spreading | `failoverSpread` = 1 ns | 0 | 1.17 | 0.150 | 0.74 |
| Silence toward the directory | `gatewayFaultBackoff` = 0 | 0 | 1.19 | 0.282 | 0.72 |

The balance of 0.77 missed the criterion of 0.8. It is 0.96 since [more users return](cell-placement.md#how-many-users-return).

A 5 s pause at 20 s in the same fleet. No flow broke in any row.

| Removed | Edit | Failed, 20-30 s | p99, 30-45 s | Longest stall |
|---|---|---|---|---|
| Nothing | | 0 | 1.16 | 6.5 s |
| Onset of refusals | `overloadOnset` = 0 | 0.62% | 1.19 | 6.5 s |
| The gateway's suspension of verdicts | `verdictSuspension`, `reconnectDuration` = 0; `cell.processPauseThreshold` infinite | 0 | 1.16 | 6.7 s |
| A session's suspension of verdicts | `case s.outageSince == 0` true in `probePath` | 0 | 1.14 | 6.5 s |
| Retiring public relays first | `isProvisional` false | 0 | 1.12 | 6.3 s |

Three of the four gain nothing here. A 5 s pause is shorter than the 6 s after which a gateway removes a silent relay. Retiring public relays also showed no gain
in latency with cells of 200 relays at half the rate (`1772b7b`); its only measured gain is the mix of a window. Unpaced probations (`!w.hasLostSession` true)
changed nothing after a quick restart in this fleet either (p99 1.16), unlike the earlier run above, which had larger cells and predates the probe budgets.

## Directory ablations

`b3980de`, one cell of 1,000 relays at half the rate. The directory is down from 20 to 140 s and restarts empty. Lookups through the session count as requests.

| Mechanism | Edit that removes it |
|---|---|
| Cached batch | `fill` drops the candidates once the window is full, and looks up whenever it is not |
| Budget and jitter | `lookupJitter`, `minLookupInterval` = 0; `lookupLimit` refills 5 times as fast |
| Candidates through the session | `err != nil && w.IsDelivering()` false |

| Mechanisms present | Requests on broken flows | Failed in the outage | p99 | Mean requests in the outage | Peak after the restart |
|---|---|---|---|---|---|
| None (naive) | 36 | 0.18% | 1.38 | 0.865 | 0.800 |
| Cached batch | 0 | 0 | 1.35 | 0.0043 | 0.006 |
| Budget and jitter | 42 | 0.26% | 1.62 | 0.036 | 0.065 |
| Candidates through the session | 0 | 0 | 1.20 | 0.835 | 0.314 |
| All | 0 | 0 | 1.34 | 0.0034 | 0.005 |

The cache alone covers two minutes, because the batches here are only 20 s old at the start. Always fresh candidates give the best p99, at 250 times the requests.

## Real sockets

`lirra-fleet run scenarios/NAME.toml --scale 0.8 --workers 6 --gateway-loops 1 --warm-up 15s` on 6 cores of a shared machine. Two runs at scale 1 exhausted those cores and were invalid.

| Scenario | Commit | CPU | Result | Longest stall | Other cells' p99 / before | Balance |
|---|---|---|---|---|---|---|
| `gateway-killed` | `2d33339` | 75% | Passed; the advisory p99 after the return missed, 1.65 | 7.9 s | 0.95 | 0.84 |
| `gateway-restarted` | `2d33339` | 81% | Passed | 3.2 s | 1.07 | 0.96 |
| `gateway-partitioned` | `2d33339` | 83% | Passed | 2.2 s | 0.97 | 0.96 |
| `directory-outage` | `2d33339` | 79% | Passed | 2.5 s | | |
| `gateway-paused` | `2d33339` | 86% | Invalid; 0.37% failed, starting before the pause | 7.8 s | 1.46 | 0.88 |
| `gateway-paused` | `2d33339` | 83% | **Failed** on the other cells' p99; 0.04% of requests failed | 6.6 s | 1.68 | 0.95 |
| `gateway-paused` | `483be7e` | 65% | Passed; no request failed; advisory lookups missed, 0.00334 | 6.1 s | 1.07 | 0.96 |
| The same at scale 0.64 | `483be7e` | 57% | Passed; no request failed | 6.1 s | 0.94 | 0.95 |

In virtual time the failed commit gives 1.02 at scale 0.8 and 0.96 at scale 1. All cells share the workers' cores, so their delay is the likely cause of the
failure. That is not proven: both the code and the machine's load changed before the later runs.

## The launch run's faults without congested links

The launch-size run failed 0.9 to 4.9% of the requests in every period after the gateways restarted, while links between its machines were saturated.
We expected product faults in each period. With healthy links, only the loss of the fiber relays fails more than 0.1%.

The first two columns run the faults of `launch.toml` in virtual time at 40, 150 and 240 s, with cells of 325 to 333 relays and one gateway killed. The third is all of `launch.toml` on real sockets
(`--scale 0.8 --gateways 3 --directories 3 --workers 5 --gateway-loops 1 --warm-up 15s`, 6 cores, valid). Each entry has failed requests, p99 and peak requests. Misses are bold.

| Period | 6 cells, `9729e14` | 10 cells, seed 3, `0e62f76` | 3 cells on real sockets, `0e62f76` |
|---|---|---|---|
| First 10 s without the gateway | 8.5%, **infinite**, **0.034** | 4.7%, **infinite**, 0.024 | **17%**, **infinite**, **0.073** |
| Still down | 0, 1.14, 0.003 | 0, 1.12, 0.003 | 0, 1.19, 0.022 |
| Restarted | 0, 1.16, 0.018 | 0.001%, 1.14, 0.011 | 0, 1.35, **0.041** |
| No directory | 0, 1.14, 0.009 | 0.025%, 1.17, 0.008 | 0, 1.26, 0.028 |
| Directories restarted | 0, 1.15, 0.009 | 0.032%, 1.13, 0.005 | 0, 1.22, 0.013 |
| No fiber relay | 0.037%, 1.36, 0.016 | **0.24%**, 1.65, 0.019 | 0.031%, 1.52, 0.025 |
| Returned | 0.029%, 1.26, 0.021 | **0.18%**, 1.42, 0.026 | 0.048%, **1.48**, 0.024 |

The limits assume that a tenth of the gateways die, not a sixth or a third. No flow broke after the first period. In the run with 10 cells, one probe took 24 s without the fiber relays.
The simulations have one directory, so a failed lookup counts once there and three times on real sockets.

The infinite p99 remains by design. An open that was sent to a dead gateway may have reached the origin, and a flow must not connect twice.

From second 150 to 460 of the real run, the gateways went from 214 to 215 MiB and the workers from 959 to 1,060 MiB. The memory growth is in the workers, which hold the senders, the relays and the checker.

### Without the fiber relays

Four cells, with the relays down for 60 s: public relays run at 97 to 100% of their estimated capacity, cone relays at 85 to 96%, and symmetric ones, which only public users reach, at 7 to 38%.
No open is refused. The failures are timeouts and the requests queued behind them, and 59 of 63 timeouts belong to users with an activity weight of at least 20, who ask for more than an equal share.

| Change | Timeouts, seed 1 | Seed 2 |
|---|---|---|
| None | 63 | 74 |
| Users move to any cell with two thirds of the backlog, 2.5 times as often | 59 | |
| Backlog counts as load for arriving relays | 57 | 75 |
| Public users weight symmetric relays 16 times instead of 4 | 69 | |

None was kept. We first suspected that users behind a symmetric NAT starve, because most fiber relays are public, but cone users time out as well.

### Moves without a directory

A gateway kept its last list of spare cells, and sent users to cells that they could not look up. The list now expires after 2 s.
With one congested gateway of four and the directory down for 40 s, that alone lowers the peak from 0.033 to 0.022 requests. Failed requests stay at 0.68%, because nobody can move.

## Slack for a failover to an empty cell

The audit's `gateway` phase kills a gateway 2 s after the other has returned without relays. Relays left after 8 s of silence, and listing, lookup, attach, handshake and probation had to fit in the rest.

Options rejected without a run:

- Refill a restarted cell at once. The summaries need up to 1.5 s, and the second fault can come sooner.
- Leave after 6 s. A pause of 5.5 s would then move half of a cell's relays, and a relay keeps its attachments through a pause of 7 s today.
- Serve two gateways from 3 s on. Every 5 s pause would put a whole cell's relays under two pacers, with flows on both sides and no safe time to end either.

Chosen: a standby registration after 6 s, which a 5 s pause reaches only after a lost reply. The first verified sender completes the move, so all attachments belong to one gateway.

`lirra-audit run --phases gateway --loss-per-mille 15`, 12 runs at a time on four cores. Rows are cumulative, and were not run alternately. The second and third had debug logging; the last two include other work.

| Change | Runs | Longest failover of a run (s) | Above 10 s | Runs with refusals |
|---|---|---|---|---|
| None (`1cffdb8`) | 24 | 8.45 to 10.62 | 9 | 1 |
| Standby after 6 s | 12 | 6.39 to 7.69 | 0 | 1 |
| Polls until the window is full | 24 | 6.62 to 8.56 | 0 | 0 |
| No 300 ms wait before a standby's Register (`af47f98`) | 36 | 6.11 to 9.07 | 0 | 3 |
| The same at `b09856b` | 36 | 6.22 to 8.00 | 0 | 0 |

Only the first change is outside the noise there. In virtual time, 4,000 failovers of `TestRepeatedFailoverToAnEmptyCellUnderLoss` took at most 7.0 s at `b09856b`, and 4,000 others at most 7.5 s at `af47f98`.
What remains in the slow runs is probation: 1.2 to about 2.5 s between a session and its first usable path.

### Refusals after a failover

There were two causes. A sender that found the first two relays of a refilling cell kept only those for 25 s, because polls ended with the first delivery. `TestWindowFillsAfterFailoverToACellWithFewRelays` has that case.

We took the refusals for fixed after 24 clean runs, wrongly: 5 of the next 60 had some. The four cores had no idle time, paths had round trips of 100 to 400 ms on links without delay,
and the gateway lowered most relays' rates from 494 kB/s, some to 12 kB/s. It discounts delay that most relays share only from 64 relays on.
With that limit at 8, none of 36 runs had a refusal, and a client had at most 27 open flows 12 s after a fault, against 64. That is not adopted: in a small cell one download can really delay most relays, and the owners' delay was not measured.
With 70% idle time, none of 28 runs had a refusal.

### The failover of 27 s

That was two missed failovers in a row. The session existed at 8.8 s and had no usable path until its gateway failed at 15.1 s. The relays moved back from 22.1 s, and the next session delivered at 27.0 s.
The sender did not use TCP. Its log has no path states, so the cause of the 6 s without a path is inferred, from traces of the same phase at `1cffdb8`:

- Every relay was reused, and so on probation. One lost large probe blocks a path for 13.5 s.
- A relay whose doubt dates from an earlier failover waits for its allowance, which each handshake to the dead gateway postpones. Such paths waited 2 to 5 s.
- From 12 s after the fault, that wait applies to every relay of the old window, until 19.5 s.
- Polls ended at six members, and a rescue then adds only one relay per round, every 1.5 to 3 s.

500 seeds in virtual time at `d174093` had no failover above 11.5 s, so it is not reproduced. Relays now arrive 2 s earlier, and polls, each of which starts a rescue round, continue while nothing delivers.

### Cost in a large fleet

Virtual time, `peak.toml` at scale 1 with ten gateways, one of which fails at 35 s. Seeds 1 and 2, before and after all changes of this and the next section:

| Fault | Peak requests, before | After | Broken flows, before | After |
|---|---|---|---|---|
| Kill | 0.027, 0.025 | 0.028, 0.025 | 1,315, 1,347 | 1,315, 1,347 |
| Pause of 5 s (seed 1) | 0.027 | 0.028 | 0 | 0 |
| Pause of 6.3 s | 0.027, 0.025 | 0.028, 0.025 | 3, 1 | **13, 17** |

The longer pause probably loses the standby relays that senders attach. The peak is about 0.26 per user of the failed cell, so the 0.041 measured on machines follows from killing one of six gateways.

## Failover on a slow link

Seeds 6000001 and 6000196 of `TestSlowLinkReachesAnotherGatewayWithinTenSeconds` failed. In the first, the outage began almost 4 s after the death. A sender now skips `failoverDelay` and the test of its own link above a round trip of 0.5 s.

The test also hid three round trips, because its lookups are not delayed. The documented limit of 1.2 s was really about 0.75 s. Longest failover of 30 seeds, in seconds:

| Round trip (s) | Instant lookup, before | After | Lookup of three round trips, before | After |
|---|---|---|---|---|
| 0.6 | 6.7 | 5.3 | 8.5 | 7.1 |
| 0.8 | 8.0 | 6.3 | 10.4 | 8.7 |
| 1.0 | 8.1 | 7.1 | 11.1 | 10.1 |
| 1.2 | 9.4 | 7.9 | 13.0 | 11.5 |
| 1.4 | 19.1 | 8.7 | 23.3 | 12.9 |
| 1.7 | 23.4 | 23.4 | 28.5 | 28.5 |

The new test first used 1.5 s and failed seed 7100594 of 1,000. A confirmation just after the death resets the outage timer, so the worst case is 1 s plus six round trips, which is no less than 10 s. It uses 1.4 s.

A paused gateway also raises the round trip. In `gateway-starved.toml` (scale 0.3, three gateways, three seeds) this rule alone raises the mean requests from 0.054 to 0.062. The peak (0.46 to 0.53) and the failed requests (48 to 53%) stay within the range of the seeds.

Not built: cached candidates for the next cell would save three round trips, but every sender of a congested cell would fetch them at once. Taking the handshake's answer as proof of its path would save one.
