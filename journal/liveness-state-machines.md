# Two state machines for liveness

The [bounds for stalls and evictions](promise-bounds.md) had grown by one rule per failing seed. They were rebuilt as a path state machine with a lease and
a session state machine with a watermark, which [docs/guarantees.md](../docs/guarantees.md) describes. The changes were not measured one at a time.

| Before | After |
|---|---|
| Path notices, a data lease, and separate checks for data, control frames, probes and echoes | One lease per path and one check, `admitPacket` |
| Both ends probed a path without a lease, each with a budget | Only the sender does, and the gateway echoes at the same size |
| Notices per flow in every acknowledgment | One watermark, and an announcement for a wait of over 0.5 s |
| Each component detected pauses from its own timers | `Host.GetLastPause` |
| A quarantine per window | One `RelayTable` per sender |
| `isGateway` branches | The `role` interface and the `roleTraits` table |

## Cost

Virtual time, scale 0.2, seed 1, at the commits directly before and after the rewrite.

| Scenario | Measure | Before | After |
|---|---|---|---|
| `latency` | Probe p99 | 0.844 s | 0.835 s |
| `liars-evasive` | Probe p99; swallowed bytes | 0.861 s; 0.027% | 0.852 s; 0.031% |
| `gateway-starved` | Longest stall; broken idle flows | 9.30 s; 25% | 9.37 s; 31% |
| `eviction-stress` | Eviction p99 and maximum | 4.5 s; 9.99 s | 9.0 s; 11.96 s |
| `eviction-stress` | Swallowed bytes; wire bytes per byte | 3.0%; 1.589 | 3.3%; 1.648 |
| `idle-or-dead`, seeds 1 and 3 | Idle bytes/s, limit 150 | 137 to 139 | 145 to 148 |
| `overload` | Failed fraction, limit 0.001 | 0.00092 | 0.00132 |

More idle flows break under starvation, because a watermark cannot name the flow that waits. Evictions are later because the lease is longer, which long round trips need.
The `SharedRelay` interface cost about 2.3% of a gateway's CPU time in prefetching. It now prefetches one cache line, which was not measured again.

**The size target was missed.** The aim was a quarter fewer lines and a third fewer constants. The liveness files went from 1,688 lines and 64 constants to about 1,780 and 55.
Long round trips and lossy links added what the merges removed.

## Slow links

Every wait for an answer now follows the measured round trip, shared queueing included. Only the timers that the promises fix are constants.
These are single runs on real sockets and a loaded machine, with the link impaired from the sender's start.

| Link | p99 | One CUBIC connection |
|---|---|---|
| Round trip of 2 s | 4.07 s | 4.01 s |
| 2.9 s with loss | 5.92 s | 14.8 s |
| 3 s | 6.08 s | 6.01 s |
| 1.5 s at 64 kbit/s | 3.54 s | 3.31 s |
| Full uplink queue | 5.22 s | 5.13 s |
| Full downlink queue | 10.1 s | 8.85 s |

On a lossy link four lost probes are no evidence against a relay. Of 400 seeded runs with field conditions, 103 evicted an honest relay.
More probes at a higher loss rate left 79. An estimate of the loss that all paths share (`commonLoss`) left 20.
Hostile relays raise that estimate a little: at scale 0.15 the p99 ratio of `drop-bursts` rose from 1.17 to 1.25, just over its limit, while `fraction-50` and `mixed-lossy` changed by 0.01.

## Wrong guesses

| First design | Failure | Change |
|---|---|---|
| `canSendData` made the transition of an expired lease | It changed the scheduler's list during iteration, and panicked | The next `Advance` does |
| The shared quarantine kept every entry | Relays that had only detached were blocked in the next window, in 22 of 100 seeds | Those entries end with their window |
| A path report covers all unlisted paths | A report from the tick of a path's creation leased it: an eviction of 647 s | A reused relay needs a full-size echo |
| One echo per probe | A delay bunched the probes, and the echoes exceeded the allowance | Echoes are paced |
| Data until the lease ends | The relay's allowance was empty when the probes began | Data stops at 7 s plus the round trip |
| Every announcement restarts the flow's timer | Repeated announcements hid a stall | Only a timer that started at the watermark moves |
| A pause and a link outage each stop the timer | An overlap counted twice | The outage starts at the resumption |
| All probes padded to 160 bytes | Idle overhead of 154 bytes/s | Only in an outage |

## Remaining failures

A sweep of 10,000 seeds of seven random fault tests had no stall, one refused open, eight evictions of honest relays at long round trips, and five late evictions of 15.0 to 18.5 s.
Large probes no longer weigh more in the probe budget, which probably caused the eight. The late evictions had delay changes of over 3 s, or first drops in a session that had already ended. Both are documented limits.

Suspend is tested with a simulated clock only. With a clock that stops during the suspend, about 1 seed in 100 of `TestIdleFlowSurvivesSystemSuspend` misses its 1 s recovery target.

`eviction-stress` (seed 2, scale 0.2, three gateways, no pooled state) once reported an upload stall of 10.9 s. Origins had read two or three bytes of some flows in that interval,
which the checker could not attribute before the fourth. With a checker that counts each byte, the longest stall of the same run is 9.6 s.

A later sweep of 2,000 seeds had no stall and three failures, whose causes are not known:

| Test | Seed | Failure |
|---|---|---|
| `TestDegradedGatewayWithBlackholes` | 311942 | Eviction after 19.7 s |
| `TestDegradedGatewayWithLowSizeThresholds` | 311480 | Eviction after 18.5 s |
| `TestLongRoundTripBreaksNoFlowAndEvictsNoRelay` | 310267 | An honest relay is evicted |

`gateway-paused` at scale 0.3 breaks 8 of 14,153 flows with seed 1 and none with seed 2. The previous release breaks none in its version of that scenario.
