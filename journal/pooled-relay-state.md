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
