# Hosts that are short of CPU time

Starved fleet runs had stalls of 19 s, late evictions and cold starts that never ended. We had assumed that the harness caused the violations.
That was wrong: with only the gateway starved, and a p99 harness lag of 40 ms, flows stalled for 24 s.

Real-socket runs use `promises.toml` cut to 80 s. `taskset` confines one role, from second 20 to 55, to a core that it shares with busy loops.
The machine was shared, and its speed varied by about 2x between runs. Every figure is one run.

## Violations

| Starved | Observation | Cause | Change |
|---|---|---|---|
| Gateway | Download stalls of 15 to 24 s | The loop read 256 sockets per iteration, and iterations took seconds. Acknowledgments attested to origin bytes that it had not polled | One poll returns all ready sockets (alone: 15.2 s). Events date from the last complete poll (no download stall) |
| Gateway | One upload stall of 12.9 s | The gateway broke 414 flows in 10 s that held received but unwritten bytes. That this caused the stall is inferred | It writes before an echo and before it breaks a flow |
| Workers | Evictions of 16 to 35 s | A late relay sent one 4 ms burst per wake-up, so old packets left its queue for many seconds. A trace found no data sent on a path with a doubt older than 8 s | A backlog uses the tokens of the last 300 ms |
| All, in virtual time | Stalls of 11 to 35 s | The sender took a round trip above 2.5 s for an outage of its link, and stopped the stall clock | A late address response undoes the stop |
| Workers | Stalls of 10.01 s with three workers and 3 busy loops on one core, and of 23 to 27 s with 12 | The sender's own loop ran only every 2.4 to 4.8 s in the traced run. Its stall timers fired up to 11 s late | None. This is the documented pause of a sender |
| Directories | None. Opens were refused until the first lookups had finished | | |

## Collapse

Counters by datagram type showed the causes. In a cold start of scale 2 on 4 cores, 680 senders sent 10,000 attach requests per second, and 0.2% of the attaches succeeded.
Every answer after 3 s of silence counted as a return of the link and refilled the attach budget. Each row adds to the previous one.

| Change | Mbit/s from second 30 to 80, of about 1,500 offered | Broken flows |
|---|---|---|
| None | 0 | None was accepted |
| Attach, handshake and failover timers follow the signals' round trip | 0 | 3,525 |
| One poll returns all ready sockets (alone: 0.1 Mbit/s) | 0.5 | 10,753 |
| Path timeouts, probes and acknowledgments follow the paths' common round trip; the gateway throttles | 67 | 36,760 |
| Input lag also counts a round trip above 700 ms | 63 | 44,483 |
| A late relay catches up | 262 | 1,262 |

A gateway that shared a core with six busy loops still delivered only 5 to 8 Mbit/s. Each descheduling looked like a pause, after which the loop drained 32,768 datagrams
before it ran a timer: two iterations per loop in 10 s. A limit of 150 ms gave 37 to 42 Mbit/s, and 419 broken flows instead of 9,201.

### Each mechanism alone

For repeatable figures we passed all datagrams of a simulation (scale 0.2, two gateways) through one FIFO queue with a fixed rate, in a temporary filter like `limitDatagramRate` of the system tests.
The rate is in datagrams per user and second. Cells show Mbit/s from second 20 to 60, of about 160 offered, and broken flows. The throttle had a floor of 1 Mbit/s.

| Bottleneck | Before | All changes | Without the signals' RTT | Without the common RTT | Without the throttle |
|---|---|---|---|---|---|
| 50, cold start | 0; 3,086 | 91; 0 | 90; 0 | 40; 459 | 100; 0 |
| 35, cold start | 0; 215 | 56; 0 | 45; 18 | 0; 504 | 78; 58 |
| 20, cold start | 0; 10 | 2; 2,644 | 0; 30 | 0; 49 | 24; 67 |
| 35 from second 20 | 3; 3,135 | 20; 3,045 | 15; 3,102 | 4; 3,134 | 25; 3,091 |
| 20 at the gateways | 17; 2,028 | 63; 0 | 63; 0 | 23; 91 | 86; 21 |
| 14 at the gateways | 7; 2,927 | 29; 2 | 29; 2 | 7; 473 | 38; 269 |

The throttle is a trade-off. It costs up to a quarter of the goodput in most rows, but the last two had 2,152 and 4,447 failed requests with it, and 6,280 and 10,544 without.
Thresholds of 300 and 450 ms lay in between. Cutting the rate at every tick overshot, and used 32 to 41% of a bottleneck; waiting for the effect gives 49 to 58%.
A floor of 32 kbit/s per session raised the last row to 36 Mbit/s with 20 broken flows, and was kept. It did not fix the third row (6 Mbit/s).

Refusing flows after one slow round trip refused opens after a pause of the sender, so it now takes two. Fewer attaches during a silent outage gained nothing alone.

Not fixed: a sudden bottleneck that all nodes share still breaks most open flows. Senders probe for about 2 s before the first late answer can slow them, which adds seconds to the queue.
At `111dc4f` and a rate of 35, in the third and fourth second each user sends 13 attaches, 7 probes and 7 receipt requests per second. An idle user receives nothing that could tell it of the queue,
and the promised bounds need those requests in a real outage, so we left them. Four seeds break 2,425 to 3,089 flows at that rate, and 0 to 651 at a rate of 40.

## Before and after

Three pairs of simultaneous runs on swapped cores. The first pair had the throttle's earlier floor.

| Case | Version | Mbit/s | Longest stall, s | Broken flows |
|---|---|---|---|---|
| Scale 2 on 4 cores, seconds 30 to 80 | `5a99718` | 0, 0, 0 | At most 25 flows were accepted | All |
| | After | 337, 322, 297 | 9.5, 9.6, 10.09 | 879, 1,494, 7,298 |
| Scale 0.45, gateway beside six busy loops, seconds 30 to 50 | `5a99718` | 1, 1, 2 | 24.3, 24.3, 24.5 | 5,685, 6,464, 6,684 |
| | After | 25, 42, 38 | 9.3, 9.3, 9.3 | 599, 1,060, 983 |

The stall of 10.09 s was not traced. That run's p99 lag was 1.15 s, above the timers' margin. On 6 cores, scale 2 reached 419 Mbit/s in seconds 10 to 20, and 607 to 805 afterwards.

## The 1,000-machine scenario

With 10 gateways and a warm-up of 12 s, `thousand-machines.toml` failed no request on one machine, before or after these changes. Neither did it in virtual time,
even when each pair of addresses held its first packets for up to 8 s, as a tunnel that opens might. Directories that shared a core with 20 busy loops reproduced the early refusals:
575 before and 486 after, with no broken flow. With a warm-up of 4 s on 4 cores, two runs before failed 9,894 and 3,173 requests, and one after failed none.

## Cost

`latency.toml` in virtual time at scale 0.3, seeds 1 to 3, all changes together: probe p99 0.869, 0.861 and 0.961 s before, and 0.861, 0.852 and 0.980 s after, with equal medians and wire bytes.
In `gateway-lagging.toml` it rose on all three seeds: from 0.835, 0.852 and 1.000 s to 0.887, 0.869 and 1.030 s.

At `eb2d4ae`, seeds 20829 and 34415 of `TestDegradedGatewayWithLowSizeThresholds` had late evictions, and none of about 4,500 did before. We first blamed an echo that precedes
overdue timers, but a change for that did not help. In 20829 the relay's first drop is a single packet that its successor overtook, which the eviction bound excludes.
In 34415 it also falls in a lone burst of five, which we did not trace further. Both seeds pass at `38fd696`, as do about 4,900 others.

## The backoff used up the promised bounds

The independent review added a constant delay to one user's datagrams, with no overload. A sender cannot tell that from a shared queue, and its longer timers exceeded the fixed bounds. Failures in 20 seeds:

| Case | Before the backoff | With it | Now |
|---|---|---|---|
| Another gateway within 10 s, at a round trip of 0.8 or 1.2 s | 0 | 20 | 0 |
| The same at 2 s | 20 | 20 | 20 |
| A flow survives the death of its whole window, at 1.2 s | 0 | 8 | 0 |
| The same at 2 s | 20 | 20 | 20 |
| An idle flow survives an outage of a link with 2 s | 0 | 19 | 0 |
| It survives an address change right after a pause of 4 s | 0 | 1 | 0 |
| A new flow works 3 s after an outage that began with a delay of 5 s | 0 | 13 | 0 |

- A sender's outage timer added two round trips to a timeout that already contained one. It now takes the larger of the two, and the round trips count for at most 3 s.
- The attempt at another gateway waited for six round trips. Two always failed `TestColdStartBehindSharedQueueCompletes`, so the six now apply only above 1.33 s, where the bound cannot hold.
- Address requests on a silent link followed a stale round trip of up to 8 s. They are now at most 2 s apart while flows wait. Without this, the last row still failed 9 times.

We landed that after one seed of the FIFO queue above, which was a mistake. Mbit/s and broken flows in the cold start at a rate of 35:

| Version | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before these changes | 50; 7 | 47; 7 | 47; 31 | 40; 352 |
| With them (`99abac9`) | 42; 229 | 20; 733 | 28; 422 | 14; 2,752 |
| The full outage backoff again: everywhere | | 48; 16 | 44; 83 | 44; 20 |
| Only at gateways | | 32; 446 | 32; 329 | 44; 43 |
| There, and above a round trip of 2.2 s | | 38; 259 | 42; 54 | 44; 43 |
| There, and in a session's first 20 s | | 47; 21 | 42; 95 | 41; 141 |
| **There, and in the first 30 s of a session with no round trip below 300 ms** | 46; 32 | 45; 63 | 30; 538 | 41; 57 |

Of the last three, only the chosen one spares a fast link that is delayed and then fails. At seed 1 it keeps the goodput at the rates 50 (cold start), 20 and 14 (gateways), and gives 17 instead of 8 Mbit/s in the cold start at 20.

One more cost remained. At a round trip of 2 s with 3% loss each way, 13 of 150 flows of 15 requests break, visibly, where none did before the backoff. At 1.2 s none does.
Extending path timeouts by one round trip, or by at most 2 s, gave 4 and 3. We kept neither, because 40 and 82 flows broke instead of 19 at the gateways' rate of 14.
That was one seed, and noise. With more seeds:

| Path timeouts | Broken at 2 s with loss | Broken in the cold start at 35, mean of 12 seeds | At the gateways' rate of 14, mean of 6 |
|---|---|---|---|
| The path's own plus two common round trips | 30 of 400 | 438 | 9 |
| At least two common round trips | 9 of 400 | | 8 |
| The sum, but at most 2.8 s for a flow's first unconfirmed packet | 6 of 1,000 | 248 | 5 |
| The sum, but at most 2.8 s for every packet | 5 of 400 | | 7 |
| **The second and third together** | 2 of 1,000 | 222 | |

Over 40 seeds the cold start breaks 508 flows before and 379 after, with a range of 3 to 3,000.
We also tried to remove two special cases, and both are needed: that mean of 222 rises to 1,248 without the full outage backoff of a young session, and to 511 if probes restart at once after an outage.

## Two users could throttle a gateway

The input lag needs 32 sessions, which two credentials provide. They can fill an interval of 20 ms between two honest acknowledgments, and in a unit test the loop was throttled after 0.5 s.
Now one acknowledgment with a low delay prevents the decrease of its tick. Three seeds of the cold start above are identical with and without this rule.
The same false lag still stretched every session's timeouts. The lag is now also limited to the age of the last low delay plus 60 ms, because a wait grows no faster than time passes.
That changed the cold start's mean of 379 to 408, which is noise.

## A sender's pause looked like a queue

After a pause of 5 s, the acknowledgments in a sender's socket gave a common round trip of 5 s. If its address had changed too, no fresh sample could correct that:
the outage began 3 s late, and the audit saw flows break. A sender now takes no such sample from a packet that it sent before a timer ran 1 s late.
`TestAddressChangeDuringPauseIsNoticedAtOnce` failed 39 of 40 seeds, and now none of 200.

## The throttle oscillated

`TestDownloadsDoNotFillSharedQueue` failed 32 of 300 new seeds. In a trace, the rate rose by 20% per tick to 1.6 times the bottleneck's before the lag showed it. The first decrease left it too high,
and the second, a second later, cut it to a third. The lag is the delayed integral of the excess rate, so a rate that follows only the lag has no damping.
Cells show the longest queueing delay in ms and the mean share of the queue's rate, of 16 seeds (the last two rows: 40):

| Controller | Pooled state | None |
|---|---|---|
| Before | 235; 47% | 570; 57% |
| Increases that start at 4% | 263; 44% | 483; 54% |
| The lag extrapolated by two ticks | 172; 55% | 274; 64% |
| Proportional-integral, with gains of 0.6 for the lag's growth and 0.2 for the lag | 179; 50% | 347; 55% |
| 0.5 and 0.05 | 130; 57% | 104; 70% |
| The same, with a gain that rises while there is no queue | 164; 55% | 226; 69% |
| **That with 0.4 and 0.03** | 177; 54% | 133; 69% |

The rising gain ends the throttle within 6 s of the bottleneck in a fluid model. With a feedback delay of three ticks, that model oscillates at 0.5 and 0.05, and at 0.4 and 0.04.
The chosen version passes the 300 seeds. In the cold start above at a rate of 35, seeds 1 to 3, with the [recheck of every loss](promise-bounds.md#an-overtaken-first-drop) in the last row:

| Controller | Mbit/s from second 30 to 60 | Broken flows |
|---|---|---|
| Before | 48, 49, 33 | 32, 67, 542 |
| Extrapolated lag | 41, 47, 45 | 438, 130, 83 |
| 0.5 and 0.05 | 57, 56, 50 | 4, 7, 101 |
| Chosen | 51, 52, 54 | 23, 24, 17 |

The probe p99 of `gateway-lagging` at scale 0.3, seeds 11 to 13, went from 0.914, 0.787 and 1.000 s to 0.905, 0.835 and 0.905 s.

## A retirement looked like an outage

Once the gateway closed retired paths, a sender kept using them for a round trip. On a slow, idle session the lost keepalive started an outage:
`TestDelayOfAllPathsCausesFewProbes` failed 7 of 200 new seeds. A sender now avoids such a path, and 600 seeds pass.

Seed 7000027 of `TestAllPathsRecoverAfterBufferedOutage` delivers 99% of its download in the 2 s allowed. Four paths still have small windows from the delayed samples. Not fixed.
