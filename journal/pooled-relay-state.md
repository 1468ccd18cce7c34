# Pooled relay state and the rate estimator

Figures are single `lirra-fleet simulate` runs at scale 0.3 to 0.4, one seed per comparison. The probe p99 of two nearly identical builds
differs by up to 3%, so we also watched the mean time of a probe beyond its own ideal ("mean excess").

## What pooling gains

Peak traffic, seed 12:

| Build | p99 / ideal | Mean excess | Wire bytes per goodput byte |
|---|---|---|---|
| Default | 1.09 | 40 ms | 1.153 |
| No pooled state | 1.39 | 162 ms | 1.218 |
| Pooled, but no warm start of idle paths | 1.15 | 81 ms | 1.153 |

## The estimator

The gateway keeps a virtual queue per relay and one second of its history. Each heartbeat carries the relay's clock and byte count. Its
one-way delay minus the virtual backlog of that moment is the excess. Excess lowers the rate toward the measured throughput; high
utilization without excess raises it. We chose heartbeats over users' timestamps because no user can influence them.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Loss that survives three rate cuts marks a liar, so exclude it | Bursts of up to 175 ms overflowed 15 to 60 ms queues. 25% of the fiber relays were excluded at load 0.6, 67% at 0.8, and all of them without configured rates. 14% of requests failed at load 0.8 | Loss never excludes. It first shortens the relay's learned queue limit, then lowers its rate. Goodput at load 0.8 rose from 70% to 99% of offered |
| Heartbeats see every queue of a relay | On a symmetric link the downlink fills first. Fiber estimates sat at 2.3 times the true rate, with 6.6% loss | Delay that six of the last seven users share lowers the rate. Median estimate 1.06 times, loss 0.5% |
| One late heartbeat is congestion | With 15 ms more jitter on every relay, 13.9% of stream segments were late | Two or three consecutive samples, depending on how trustworthy the rate is: 8.1% |
| Always filter over three heartbeats | Start-up overshot, and loss without configured rates rose from 2.6% to 4.3% | No filter before the first congestion |
| Subtract a path's RTT deviation from its delay | No gain under jitter, and a user's small requests beside a download went from 0.22 to 0.28 s at p95 | Removed |
| Faster increase after congestion | Mean excess without configured rates rose from 220 to 313 ms | Not adopted |
| After a gateway pause, failures are evidence as usual | Reconnecting senders congested the public relays, and three of four fiber relays were excluded | No evidence counts for 15 s after a pause or mass silence |

A comparison with the minimum queue limit was always true, because the limit grew a little at every update. Loss that came with backlog
therefore never lowered the rate. A property test found it.

## Relays without a configured rate

Telling such a relay to shape at 1.06 times the estimate, instead of 1.5 times, moves the queue into its fair queue: p99 fell from 1.36 to
1.32 times the ideal. An initial rate of 700 kbit/s instead of 1,200 doubled the late stream segments (10.9% against 5.1%).

## The user's own link

Per-path windows alone let ten paths fill one access link. A session pacer, driven by the least excess over all paths, lowered the p95 of
small requests beside an upload from 0.87 to 0.19 s, and beside a download from 0.26 to 0.22 s (0.12 s without either).
Its first version required three paths within 70 ms, which a 2 Mbit/s uplink rarely produces.

## Delay that all relays share

In the first launch-size run the gateways' capacity estimates fell from 51 to 33 Gbit/s in 150 s, while the machines' tunnels added a varying delay.
More jitter per relay did not reproduce it. Adding 40 to 100 ms to every heartbeat in a third of all half seconds did: 81% of the stream segments were late.
A late heartbeat is now ignored while 24 of the cell's last 64 were late, which gives 3.4%. The scenarios without configured rates and the second
fleet did not change.

That covered only heartbeats. Between real machines, one cell whose tunnel had a round trip of 35 ms at the median, 118 ms at p90 and 5.7% loss still halved its capacity estimate.
We modelled this by holding all datagrams to and from each simulated machine three times per second, for an exponential time, in a queue of limited length (`latency.toml`, up to second 100).

| Mean stall; queue in packets | No discount | Shared delay discounted | Median loss too | Twice the median loss |
|---|---|---|---|---|
| 25 ms; 700 | 0.4% late segments | 0.5% | | |
| 45 ms; 2,000 | 59% late, fiber 26% utilized | 4.2%, 67% | 2.9%, 69% | 2.4%, 74% |
| 60 ms; 1,500 | 43% of offered bytes | 66% | 82% | 94% |

The shared delay is the least queueing delay of the packets that several sessions sent in the same 8 ms. Its recent peak is subtracted from the samples of path windows,
access pacers and heartbeats. We built it, saw no gain in the first row, and removed it; only the measured tunnel showed that the model was too mild.
Slots of 17 ms with a smaller cap on the loss discount gave 86% in the last row. Not counting late packets as lost gained nothing.

The price appears when the gateway's own link is the bottleneck: goodput was 56% of the offered load against 59%, and loss 15.9% instead of 8.4%.

That loss starved the TCP connections that shared the link in the launch run. A cell now charges every relay more per byte while its median loss is above a target.

| Rule | Bottleneck: loss | Stalls of 60 ms: offered bytes delivered |
|---|---|---|
| No surcharge | 15.9% | 94% |
| No loss discount | 8.9% | 66% |
| Target 1.6% | 6.6% | Not run |
| Target 1.6%, only with shared delay | 12.0% | 64% |
| Target 3.2% (kept) | 9.0% | 73% |

The low target would throttle a fleet with ordinary random loss. Requiring shared delay failed, because one uncongested route hides it. With 3% loss on every relay link,
the kept rule raises late segments from 0.1% to 2.3%.

Taking the shared delay from raw samples looked equivalent on peak traffic. But when all 40 users of `own-bulk.toml` download at once, their own queues pass for shared delay:
small requests took 0.32 s at p95 instead of 0.21 s. Subtracting the predicted queue gave 0.225 s, and ignoring peaks under 16 ms as well gave 0.208 s.

That only weakened a feedback loop. A session that discounts 60 ms keeps a queue of 60 ms, which then confirms the estimate, and a trace of `own-bulk.toml` showed 35 to 77 ms of "jitter" in a simulation that has none.
We had blamed the scheduler, but requests never waited in it. A sample now omits the delay that all of the session's packets had since the path's previous sample. A stall ends, and a standing queue does not.

| Sample | `own-bulk` p95 beside a download, scale 0.3, seeds 1 to 6 | `peak` at scale 0.15 with stalls of 45 ms on the operator's links, three per second: median stream segment, seeds 1 and 2 |
|---|---|---|
| All unpredicted delay | 212 to 273 ms | 12.1 and 5.3 s |
| No estimate | 162 to 177 ms | 4.6 and 1.5 s |
| Without the standing delay (kept) | 164 to 177 ms | 2.0 and 1.2 s |

## Jitter of one relay

`second-fleet.toml` failed 2% of its requests. Ablations had blamed the fair allowance and the initial user limit, but the cell was short of capacity, and its backlog
grew throughout the run. Its wireless relays add 0 to 30 ms per crossing, so about half of their heartbeats exceeded the threshold of 16 ms on an empty link.
Their mean estimate fell to 0.55 of the configured rate. The estimator now subtracts the mean delay of the heartbeats that crossed the link while it was idle.

| Scale 0.3, seed 1 | Failed requests | p99 / ideal | Late segments |
|---|---|---|---|
| `8ef0ecc` | 1.75% | 3.53 | 56% |
| Discount in path windows and users' reports only | 3.88% | 6.69 | 60% |
| Discount in heartbeats only (kept) | 0.01% | 1.84 | 7.0% |
| Both | 0 | 1.86 | 7.2% |
| Both, 1.5 times as large | 0 | 1.86 | 8.6% |

At scale 1 (seed 3), `9b480dd` fails 0.02% instead of 2.19%, and the p99 is 2.03 instead of 5.00 times the ideal. `peak.toml` did not change: 1.09, 1.12 and 1.11 against 1.11, 1.13 and 1.09.
The first version took a plain mean, and raised the owner's median delay on a 500 kbit/s link from 50 to 67 ms. One sample now adds at most 2 ms, which gives 48 ms.

## Lag that outlasted its cause

`herding.toml` once failed 2% of its requests on a shared CPU. We reproduced lasting damage with three faults from second 30 on, and measured from 50 to 90 s.

| Fault | Failed before | With the rules below |
|---|---|---|
| Gateway pauses of 100 to 400 ms for 10 s (`gateway-lagging.toml`), seeds 1 and 2 | 11.4%, 4.2% | 0, 0 |
| The same pauses in half of the relays | 0.5%; 19% late segments | 0.5%; 7.6% |
| All relays at a quarter of their rate for 8 s | 34% | 1.0%, with the [changes to admission](overload.md#refusals-after-a-large-backlog) |

Three verdicts took a fault of the whole cell for a property of one relay:

- Probes congested the relays, paths failed, and accusations excluded a third of the cell for a minute, which is the quota.
- A user limit that was on trial when the fault ended got the credit for the restored rate. Fiber relays then kept 15 to 19 users instead of 36.
- Their queue limits fell as low as 14 ms and grew by 2% per second.

While the cell is congested, the first now needs a relay that forwards nothing, and the other two are undone afterwards. We did not measure the three separately.
At first only relays that had delivered data were excused. In a starved cold start none had yet, and 5 of 7 fiber relays were excluded. The cost is that a relay that drops selectively is not excluded
while the cell is congested; each sender still evicts it. With 20% liars, 0.39% of the bytes were swallowed against 0.34%. The fiber utilization of 11% in the original run did not recur.

We kept both estimates of shared delay. `commonDelay` sees heartbeats on their way to the gateway and acts on the same heartbeat. `CommonJitter` sees data on its way from the gateway,
a round trip later, and needs traffic of six sessions.
