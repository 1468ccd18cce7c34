# Rate control: delay mode with a switch to CUBIC

This is the report of a prototype. Its code is [rate-switch.diff](prototypes/rate-switch.diff), which applies to `327d0ea`.
[access-link.md](access-link.md) and [response-protection.md](response-protection.md) say what was kept.

Five throughput and latency targets can be met together, with 479 lines added, 142 removed and no wire change. The full grid is not met.

## Root causes
- Beside TCP and after an RTT rise: `RateController.Update` (congestion/rate.go) cuts the rate on any excess delay, down to 48 kbit/s. `Window.Update` cuts each path to 2 packets on the same signal. `BaseDelay` needs 30-60 s to rise.
- Varying rate: `AccessLink` has no in-flight limit (470 KB in flight at 0.8 Mbit/s), and `getIncreaseFactor` needs 3 of the 4 s to recover.
- Slow links: `AccessLink.FinishAck` ignores a queue while throughput is below rate/16, so it stays at 6 Mbit/s on 256 kbit/s. `forceTurns` (transport/scheduler.go) demands 820 kbit/s for 100 flows.

## Design
1. **Shared delay** is the minimum of the latest samples of three paths. Path windows see only the remainder; timeouts add it. With 1-3 paths the return delay is subtracted, because a relay's queue delays both directions. Relay pacers are unchanged.
2. **One paced window** for all paths holds that delay near 20 ms. An application-limited sender keeps 64 packets.
3. **Test**: if the queue outlasts two round trips, pause for one, then send at 0.9x the earlier rate for up to six. Only a competitor rebuilds the queue. Then run CUBIC, and retest every 10 round trips (at least 5 s).
4. **Loss** counts above a mean of 5%, or as an outlier at a full queue. The tolerance falls as our share grows; the pause measures that share.
5. The base delay rises after three pauses with equal delay.
6. Forced segments shrink to use a quarter of the rate.

## Results
| Case | Before (2 runs) | After (5 runs) |
|---|---|---|
| requests-beside-tcp | 44 of 49, p99 43 s | all, p99 0.77-1.15 s = 0.24-0.36x TCP's |
| download-beside-tcp | 0.01x | 0.84-0.90x; TCP keeps 1.17-1.25x |
| upload-beside-tcp | 0.04-0.05x | 1.03-1.39x; TCP keeps 0.61-0.95x |
| varying-rate | 0.22-0.29x | 0.84-0.86x |
| rtt-increase | 0.02x | 0.88-0.93x |
| many-flows-beside-tcp | 14-29 resets | 0, 0, 0, 0, **2** |
| slow-downlink | 43-98 resets | 0; stall up to 5.1 s |
| slow-uplink | 6-12 resets | 0; stall up to 2.1 s |
| poor-relays (1 run) | 0.22x | **0.26x** |
| start-behind-full-queue (1 run) | not run | **0 of 10** |

Untuned values (RTT ms, Mbit/s, queue ms):

| Case | Before | After (2 runs) |
|---|---|---|
| 65 KB requests, 3 TCP (120, 6, 500) | p99 10x TCP's | 0.59, 0.68x |
| 30 KB requests (35, 2.5, 1200) | 28 of 36 | all; 0.50, 0.94x |
| Download (90, 14, 450) | 0.01x | 1.03, 1.03x |
| Download, 2 TCP (250, 1.2, 700) | 0.07x | 1.35, 1.36x; TCP keeps 0.75x or more |
| Upload (30, 4, 600) | 0.02x | 0.92, 1.11x |
| Upload varying every 5 s (60, 5, 150) | 0.26x | 0.86, 0.89x |
| RTT +450 ms (20, 3, 700) | 0.02x | 0.93, 0.94x |

An earlier untuned set failed 4 of 13 cases. One was then fixed: 80 KB requests, p99 8-11 s to 3.6-4.2 s. The others appear below.

## Costs (old value in brackets)
- Small requests beside our own bulk, added median/p95: download 54/93 ms (42-101/122-194), upload 70/121 ms (74/115). An upload's start adds up to 0.8 s (1.5).
- After a competitor leaves, delay recovers in 2.8 s down and 9.5 s up (4.3, 7.0).
- After a 200 ms RTT rise we fill a 1 s queue for 47 s.
- Volunteer, with 1, 3 or 8 relays: own upload 3.77-3.82 of 4 Mbit/s (3.81-3.84); median RTT beside Lirra 34-49 ms (42-54).
- latency.toml probe p99: 0.852, 0.844, 0.942 s (0.844, 0.852, 0.970). Page p99 rises 6-9%, bulk download p99 17-32%.
- At 6% random loss: 3.4 Mbit/s (8.6; CUBIC 0.5). With 4 of 8 relays busy: 12.2 (14.2). With 30 ms jitter: 0.93x (0.97).
- Transport, congestion and all system tests pass. Test changes: 128 more bytes per user, a step count in `TestDuplicateEndsResendsOfReceivedBytes`, new `AccessLink` tests. On 40 seeds `TestPauseOfBusiestRelay` fails 4 of 80 (0), all without pooled state.

## Each change, removed alone (1-2 runs)
| Without | Result |
|---|---|
| Competitive mode | download 0.02x, rtt-increase 0.25x; requests (1.06 s) and varying-rate unchanged |
| That and the 64-packet minimum | requests 1.7 s |
| Subtraction for path windows | download 0.51x |
| Return delay, 1 relay | owner's download 4.9 Mbit/s, not 7.7 |
| Retest | requests stay at 0.97 s, not 0.19 |
| Loss tolerance, 1.4% relay loss | 0.11x, not 0.65x |
| Small forced segments | slow-downlink 31-41 resets |
| RTT-scaled receive window; ACK per 16 packets | download 0.81-0.83x; 0.79-0.85x |
| Base delay rise; new paths' initial base | no change in throughput |

## Wrong guesses
- Plain CUBIC suffices: it gets 0.11x on lossy relays. In a simulation a fixed tolerance gave 7-85% of the link, depending on its value.
- Two equal pauses prove a route change: CUBIC's queue often repeats.
- Pacing gain 2, reduction to the measured throughput, and CUBIC's fast convergence were worse or no better.

## Progress on slow links
Design both together. The window alone still resets flows, and forced packets outside the pacer look like a competitor. The pause needs forced packets to keep the stall bound. One small packet per flow sufficed for 100 flows at 256 kbit/s; multi-flow packets would save only headers.

## Unfair or unreachable
- In download-beside-tcp the reference flow starts first and keeps 68%, so an equal split scores 0.74x.
- p99 of 49 requests is their maximum. Two round trips (0.7 s) are the minimum; one loss gives 1.1 s.
- A request crosses the queue twice, so 100 ms added allows a 50 ms queue. The old code also misses that at p95.
- With a short queue, a tenfold rate rise takes about five round trips; CUBIC keeps 2 s queued instead. At 200 ms RTT and 3 s periods we get 0.53x (0.20).

## Remaining
- **If all 4 of 4 relays' owners download, we compete with them**: they keep 1.4-3.1 of 3.8 Mbit/s. 3 of 3 and 4 of 8 yield. Conversely, rtt-increase with 2 relays stays at 0.03x. A gateway-to-relay echo could resolve both (untested).
- Shallow queues. At 20 ms TCP keeps 0.34x (0.08). At 50-80 ms we get 0.27-0.62x; at 50 ms the mode oscillates.
- A 2 s queue at 2 Mbit/s: 0.43-0.60x. BBR keeps 0.56x beside us (1 run).
- 150 flows at 0.4 Mbit/s: no reset, but 36 refused (54).
- Not measured: several users on one link, the gateway's link, AQM, the MPTCP comparison.

## Independent check
One run each. All five unseen speed cases pass at the earlier limits: requests 0.43 and 0.55x TCP's p99, throughput 0.87 to 1.27x. So do two unseen slow-link cases and `shallow-queue` (0.63x).
`lossy-link` (3.5 Mbit/s) and `volunteers-download` (1.2 Mbit/s) fail, although `327d0ea` passes them.
