# The crisis: start delays, the user's link, and a million users

## Problem

`crisis.toml` passed on one of two seeds, `user-surge.toml` broke 0.22% of its flows and took 6 s to refuse, and 1 to 2% of the requests timed out after an overload. [The previous entry](surges.md) has those runs.
Figures are single runs of `lirra-fleet simulate` unless noted, because the machine was too busy for repeats. Before is `386328f9`.

## Result

"Now" also contains the other changes since, above all the replacement candidates and the credit behind shared queues. Misses are bold.

| Scenario, scale | Measure | Before | Now | Limit |
|---|---|---|---|---|
| `crisis`, 0.15 | Seeds that pass | 3 and 4; **not 1 and 5** | 1, 5, and the new 7, 11 and 12 | |
| | Probe p99 from 30 s after the return, over the ideal | 1.16 to **1.79** | 1.06 to 1.38 | 1.5 |
| `crisis`, 0.8, 8 cells, seed 41 | The same; all other criteria | | 1.19; pass | |
| `crisis`, 0.5, real sockets, seed 44 | The same; probe p95 in the crisis (s) | | 1.23; 1.13; passes | 1.5; 3 |
| The same, seed 43 | Other jobs took 3 to 4.6 of the 10 cores during the arrivals | | 1.22; **3.39** | |
| `user-surge`, 0.1, seeds 1, 2 and 3 | Broken flows (%) | 0.22 on seed 1; 0.006 on seed 3 | 0, 0, 0 | 0 |
| | Refusal p99 (s) | 6.4; 1.6 | 0.83, 0.93, **1.01** | 1 |
| | Goodput of the capacity (%) | 61; 60 | 69, 65, 69 | 65 |
| | Failed requests from 10 s after the surge (%) | 0.5 on seed 3 | 0.03, **0.57**, 0.09 | 0.1 |
| `relays-halved`, 0.25, seed 1 | Failed probes; pages; streams (%) | 0.3; 18; 5 | 0.3; 20; 9 | 1; 25; 20 |
| | Failed requests from 10 s after the return (%) | 0.9 | **0.15** | 0.1 |
| `relays-mostly-lost`, 0.25, seed 1 | Failed probes; goodput; failed afterwards (%) | 8.5; 58; 0.8 | **9.5**; 66; 0.02 | 5; 60; 0.1 |
| `overload`, 0.2, seed 21 | Goodput of the capacity; failed afterwards (%) | 80.3; 1.0 | **82.5; 0.19** | 84; 0.1 |
| `many-light-users`, 0.1, seeds 1 and 2 | Goodput of the offered (%); probe p99 over the ideal | 92; 1.25 on seed 1 | **91**, 97; 1.45, **1.72** | 93; 1.5 |
| `heavy-users`, 0.25 | | Passes | Passes | |

No run on one machine broke a flow, but [one across 30 cells](cluster-surge-and-upgrade.md#the-crisis) broke ten. A third real-socket run, on three shared cores, was invalid for lag.

## The slow probes after the crisis

We expected the backlog of downloads to delay them. A dump of every session whose first response had waited 0.6 s showed otherwise: the gateway paced those users at 100 to 400 kbit/s, on links of at least 2.5 Mbit/s.
With three to six paths that all have a queue, 100 to 800 ms of delay passed for one at the user's link. A light user then kept that estimate, because only a long transfer raises it.

| Change, added to the previous row | Probe p99 over the ideal, seeds 1 and 5 |
|---|---|
| Before | 1.73, 1.79 |
| While capacity is scarce, a relay's whole predicted backlog is not the link's | 1.75, 2.05 |
| Each message undoes that period's reductions, by up to 8 times (kept, with the first row; the rank by packets and the protected relay's use are in these runs too) | 1.38, 1.34 |
| A further margin of 150 ms | 1.31, 1.35 |

The margin overflowed slow links with queues of 200 ms: `TestRefusalsEndWhileUsersFillTheirOwnLinks` failed on every seed. Limited to sessions far below their link's rate, it still started the gateway's rate on one seed of 16. It is gone.
The same false reductions occur without scarcity in windows of three: 79 sessions of `many-light-users` fell below 1.5 Mbit/s. That is not fixed.

## Timeouts after an overload

Nearly all were page objects of heavy users. After 6 s they sank to the rank of a transfer, and got 3 to 7 kB/s each until their timeout.
The previous entry says that size cannot tell a late video from a download. The size *since the last request* can.

| Rule | Timeouts from 10 s after the return, in a shortened `relays-halved` | `relays-halved`: failed afterwards; pages (%) |
|---|---|---|
| A response lasts 6 s | 18 | 1.8; 17 |
| A response lasts 450 packets (kept) | 5 | 0.21; 18 |
| And a session's weight is the square root of its waiting flows, up to 3 on the left and 2 on the right | 1 | 0.15; 22 |

The weight takes from the other users' pages, and rewards opening more flows, so we dropped it.
More sessions now count as responses, so refusals start earlier. A user with one small request per second then lost its exemption after 64 KiB, and each recent flow now adds 4 KiB to that allowance.
Admitting three times as much once the attempts halve changed nothing in `overload`.

## Start delays

The directories now run the gateway's pacer, each on its share, and answer a first lookup with candidates and a delay. A refusal with `Retry-After` would have cost a second TLS handshake per user.

| `user-surge`, each row added to the previous one | Broken flows (%), seeds 1 and 3 | Refusal p99 (s) |
|---|---|---|
| Before | 0.22, 0.006 | 6.4, 1.6 |
| Start delays, and the first row of the link's table | , 0.006 | , 1.5 |
| The other changes above, and single packets may use a protected fast relay when all others are overloaded | 0.07, 0.006 | 1.6, 1.3 |
| Not kept: both ends refuse opens while all of a session's relays have 400 ms of queue | 0.09 | 2.0 |
| The other subsystems' changes | 0, 0 | 0.8, 1.0 |

- **Start delays alone did not reach the targets**, and we did not separate which later change did. The flows that still broke belonged to users behind symmetric NATs, whose windows held only slow public relays. Probes and attaches alone kept those at a backlog of 0.6 to 1 s.
- The first run admitted half the expected rate. The simulated clients had all asked the first replica. A real network with a replica down has the same loss, which the crisis's arrival rate of 0.2 to 0.4 users per Mbit/s and second tolerates.

## What stands in the way

- **`relays-mostly-lost`.** Its first 20 s have over twice the short backlog at which single opens are thinned. Twice that threshold failed 5.5% of the probes, and 0.13% of the requests afterwards, so it passed neither. Probes, chat and pushes are only 18% of the capacity, but an open does not say whether it is one of those.
- **`many-light-users`** has too few samples at this scale. On seed 1, nine downloads offer 11.8 Mbit/s and deliver 8.0 within the 40 s, which is 5 of the 9 missing points; one of them runs at its link's rate. Its p99 is the third slowest of 290 probes, through windows of three.
- **84% of the capacity** needs the idle relays behind symmetric NATs, or smaller headers. The relays that the gateway can use carry 92% of their rate.

## A million users at a directory

One replica on three cores, with 100 gateways, 100,000 relays and 893,000 cached users (the rest of the million failed or were refused while the cache was filled).
The benchmark had used P-256, but senders send Firefox's ClientHello and get X25519.

| Request | CPU time (ms) |
|---|---|
| A lookup on a new connection | 0.64 |
| A first start: the manifest, then an uncached lookup | 1.25, 1.29 |

The number of users costs only memory, 460 MiB. Connections are the bottleneck, and the worst waste was at the sender: it polled for the manifest right after downloading it, and at every later start beside the lookup.
A first start now makes two connections instead of three, and a later one makes one instead of two. We counted those in the code, and did not time the old sequence. A saturated replica also refused the gateways' own connections, and now exempts their addresses.

Wrong guess: that the ramp of refusals wasted CPU time. Other jobs on the benchmark's cores had caused that impression. At twice the capacity, on quiet cores, four alternating runs served 4,650 to 5,090 lookups per second with the ramp, and 4,470 to 4,970 with a decision per connection.
We kept the latter because it is shorter. With other jobs on its cores, each version collapsed once to under 400 per second, with timeouts.

Forcing P-256 would save about 35 µs per connection, but few servers choose it for that ClientHello.
