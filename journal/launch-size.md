# Running the launch size on separate machines

[docs/scale.md](../docs/scale.md) has the hardware and the current figures. This file lists every attempt.

| Attempt | Machines | Commit | Outcome |
|---|---|---|---|
| Scale 2 | 2 gateways of 8 cores, 10 workers of 4 | not recorded | 870 of 1,470 Mbit/s. The single-threaded tunnel of each gateway machine saturated at about 430 Mbit/s. Workers at 65% CPU |
| Scale 2 | 6 gateways, 1 directory machine, 14 workers, all of 4 cores | `9f05a29` | Valid, 1,464 Mbit/s. Tunnels at 52 to 66% of a core, busiest machine at 62% |
| Scale 10 | 30, 2, 80 | `9f05a29` | Valid, 7,381 Mbit/s, but probe p99 22% above scale 2 |
| 1,000 machines | 10, 2, 988 of one core | `9f05a29` | Started, ran and merged; 982 of 9,897 requests refused |
| `launch.toml` compressed to 290 s, scale 2 | 6, 1, 15 | `e87cc30` | Promises held. The longest stall, 8.8 s, followed the gateway kill |
| `launch.toml`, scale 40 | 120, 4, 295 | `27a9dbe` | Stopped after 150 s: goodput fell from 27.2 to 24.9 Gbit/s |
| `launch-half-rate.toml`, scale 40 | 90, 4, 223 | `27a9dbe` | Valid, 15 minutes at 14.9 Gbit/s. The stall and eviction promises failed |
| Its first 120 s at scale 2 | 4, 1, 11 | `27a9dbe` | The reference for the steady period. A start with the full 450 s was cancelled for lack of time |
| `launch.toml` compressed to 440 s, scale 3.25, with the origin proxy | 10 of 3 cores, 1, 10 of 5 | `4a407a9` | Promises held. One slow cell refused 2% of all steady requests |
| The same | 10, 1, 10 of 6 cores | `dad8f12` | Promises held, 0.39% failed. The loss of the fiber relays broke 0.8% of the flows |
| `launch.toml`, scale 40 | 123, 4, 123 | `e8dbb53` | Valid, 15 minutes at 29.8 Gbit/s. The checks of stalls and overcounts failed |
| Scales 10 and 2 | 31, 1, 31 and 6, 1, 6 | `e8dbb53` | Upload stalls of 15 and 28 s |
| Scale 2 | 6, 1, 6 | `757a619` | Promises held, with tunnels at least as bad |

## Why scale 10 was slower

The cells had the same size, and each worker had less load. The median of a small request on an open flow was 194 ms in virtual time,
217 ms at scale 2 and 237 ms at scale 10. The rate of a stream segment fell from 2.7 to 1.2 Mbit/s, and the utilization of fiber relays from 0.92 to 0.83.
The median probe was slower on every machine. One worker lost 1.7 of its 4 cores to CPU steal, and had 18% of the failed requests.

The first guess was that delay jitter on heartbeats lowers the gateway's rate estimates. In virtual time, 10 ms more uniform jitter on all relays
raised the probe p99 from 1.09 to 1.17 times the ideal, but fiber utilization rose to 0.94, so that does not reproduce it. Delay spikes were not simulated.
Small cells cost something too: three gateways instead of one for 1,000 relays raised the late stream segments from 0.01% to 0.25% in virtual time.

## Refusals on 1,000 machines

Between that many machines a tunnel opens on its first packet, which can take seconds, and the warm-up was only 12 s. The one-core directories also
dropped datagrams at their receive buffers. Which of the two caused the refusals was not isolated, because starting the machines cost 171 core-hours.

## A summary of the steady period

Operator CPU and memory are reported only for the measurement window, whose end also stopped the arrivals. New metrics for criteria would have
covered those two figures. `arrival_end_s` keeps the faults out of the whole summary instead, the breakdown of the slowest probes included.

## Why the full rate decayed

| Second | Before 0 | 28 | 48 | 68 | 108 | 149 |
|---|---|---|---|---|---|---|
| Sum of the gateways' capacity estimates, Gbit/s | 51.3 | 45.4 | 40.7 | 38.2 | 34.8 | 33.5 |
| Saturated cells of 120 | 0 | 0 | 0 | 1 | 8 | 27 |

The estimates fell in all cells, while the emulated capacity stayed at 50 Gbit/s. The likely cause is that the gateway took delay in the tunnels
for queues at the relays; [pooled-relay-state.md](pooled-relay-state.md) has the later change. Copying logs from all machines between seconds 35 and 55 coincided with the steepest fall.
The remaining machine time allowed one run, on a quarter fewer machines, so it used half the rate.

## The violations at half the rate

The checker keeps three incidents of a kind per worker. Of the 137 stalls that it kept from before the faults, 135 belong to users of one gateway, as do 503 of 512 broken flows.
That machine lost about 2 of its 4 cores to CPU steal from second 40. The 25 stalls kept after the loss of the fiber relays are in 15 cells, so overload alone also causes them.
All had download bytes pending. By the code, a gateway breaks such a flow after 8.5 s, but a sender that does not know of pending bytes has no timer and depends on the reset. That was not reproduced.

Six late evictions involve size-selective relays and four involve relays that start dropping after 100 KB. No run of 3 to 5 minutes at scales 2 and 10 showed either violation.

## What would break first at ten times launch

These are projections from the runs and the code, not measurements.

| Order | Limit | Evidence | At ten times |
|---|---|---|---|
| 1 | A gateway with a slow machine or link keeps its long flows, and is given more relays | A few cells caused most failed requests of the steady period | Several are slow at any time |
| 2 | Every replica receives every table twice a second | With 1,200 gateways: 1.25 Gbit/s per replica, and a lookup p99 of 9 to 20 ms | More replicas do not divide it |
| 3 | Summaries are rationed | With 1,200 gateways one is up to 10 s old | Balancing has not been run with such ages |
| 4 | Lookups after a gateway loss | 4,000/s for 150,000 users | 40,000/s on new connections need three replicas of 8 cores |
| 5 | Ranking gateways for a redirect | One SHA-256 per gateway for each session every 5 s, under one mutex | 300,000 hashes/s per gateway with 400 cells |

## After the run

The sampled long stalls had received no byte of the pending response, so only the gateway's reset could end them. A gateway without a usable path
answered probes but sent no control frames. Since `e0530b8` it sends them with its echoes. We found this by reading, and no test reproduces the stall.

Scale 10 again at `e0530b8`, against `9f05a29`: failed requests fell from 0.088% to 0.028% and the longest stall from 7.7 to 3.7 s. The probe p99 did not move
(1.52 against 1.55 times the ideal), lookups rose from 0.0019 to 0.0033, and fiber utilization fell from 0.83 to 0.69. Something other than common heartbeat delay
still holds back the fast relays across tunnels; bursts that the tunnels compress into their 60 ms queues are our next suspect.

## The full rate on 1,123 cores

[fleet-harness.md](fleet-harness.md) explains how two of three tunnel crossings were removed, and [promise-bounds.md](promise-bounds.md) the fixes for the earlier violations.

In the second rehearsal, goodput kept falling after the fiber relays died, although the tunnels were healthy. We first blamed moves between equally busy cells; forbidding
them changed nothing in virtual time. But 15% of all attaches had been refused, because public relays were at their limit of attachments. On one machine with shared addresses,
doubling that limit cut the refusals from 98,205 to 3,580. Both of those runs were invalid for their CPU use. In the launch run, 2.3% were refused.

The launch run's upload stalls were probably our own doing. An hour earlier we had made the gateway discount loss that a whole cell shares
([pooled-relay-state.md](pooled-relay-state.md)). Where the tunnel was a real bottleneck, the gateway then drove it to about 20% loss, and the TCP connections from the origin proxy
backed off for up to a minute. The model with a bottleneck had shown 16% loss, and we had accepted that because goodput was unchanged. The same stalls appeared at scales 10 and 2,
and not in one run at scale 2 with the cell's congestion control. The machine time did not allow a second run at launch size.

## Without a second run at launch size

A repeat costs about 390 core-hours, and about 25 were left. Real sockets at the full counts do not fit one machine: at a quarter of the rate the operator alone needs about 23 cores,
and at lower rates the relays cannot carry their keepalives and probes. We ran the full counts in virtual time instead, and spent 9 core-hours on the three faults at scale 2.

Both kept the promises. Compared with the launch run, failed requests after the gateways' restart and around the directory outage fell from about 1% to at most 0.06%.
The product, the checker and the tunnels all differ, so this does not say which of them caused the earlier failures. The loss of the fastest relays still failed 2.5% of the requests in virtual time.

Item 1 of the projections now has a remedy, in [cell-placement.md](cell-placement.md), which has been measured only in virtual time.

## Three users who lost their gateway

The faults at scale 2 again, at `3c08aec`, broke 0.034% of the flows, the sampled ones at seconds 403 to 407. The same run at `95c57a7` had broken none after the gateway kill.
All three sampled users are behind a symmetric NAT and share a gateway. Its machine lost a tenth of its CPU time to steal throughout, and the tunnels were healthy.

| Guess | Test | Result |
|---|---|---|
| The new timers for shared queues | `load-75.toml` without its fiber relays for 60 s, scale 0.64, two cells, four seeds, virtual time | No flow broke at `5a99718` or `3c08aec`. Failed requests were 6 to 14% and 10 to 15% |
| Windows that run out | The same faults and population in virtual time, with a log of small windows | Idle windows fall to two or three relays for several seconds. Their cached candidates are minutes old, attaches to dead ones count as members, and the lookup then has 10 s of jitter |

The second is a weakness, but we did not show that it broke these flows. [relay-window.md](relay-window.md#stale-candidates) has the later fixes.

## The launch counts in virtual time again

One run each, with all changes between the commits together. [relay-window.md](relay-window.md) has the fixes for stale candidates, offers and returning users.

| | `95c57a7` | `b7c49d5` |
|---|---|---|
| Steady lookups/s (limit 500) | 636 | 441 |
| Probe p99 / ideal after the gateways' restart | 2.25 | 1.48 |
| Longest stall in that period | 9.3 s | 3.7 s |
| Periods after second 490 with broken flows | 2 | 0 |
| Slowest probe after the directories' restart | 29 s | 3.8 s |
| Failed requests during and after the loss of the fastest relays | 2.5%, 1.7% | 2.3%, 1.1% |
| Steady wire bytes per goodput byte | 1.22 | 1.23 |

The run on machines has still not been repeated: about 6 of the 390 core-hours that it needs were available.
