# Relays that drop a third to a half of the packets

[The record of the bug](bugs/guards-4.md) has seven failed attempts. This is the eighth.

## Problem

The lease bounds only total loss, and the verdict on partial loss needs more packets than a light user sends. The earlier attempts either supplied those packets with probes,
which broke flows on slow links, or avoided the path at one end only.

## Decision

Each end counts the losses of a path in both directions, and ranks it behind the others until 20 or more packets have arrived (`transport/doubt.go`, `congestion/doubt.go`). It fails no path and adds no traffic to one with a lease.

| Step, each on top of the previous | Seeds over the allowance: bursts of 1.5 s | 30% at random |
|---|---|---|
| Before | 87 of 100 | 62 of 100 |
| The rank, from own losses and from gaps in the peer's packet numbers | 97 of 100 | 6 of 100 |
| Only one large recheck, after which the lease expires | 51 of 200 | 34 of 200 |
| No large revalidation until small probes end the doubt, which also passes to the relay's next path | 0 of 600 | 0 of 600 |

The traces explained what the seventh attempt had left open. An avoided path got no data, but a full-size recheck every 5 s from each end, and each loss renewed the need for one.
With the recheck limited, each revalidation pair renewed the lease for 12 s, which alone is 210 bytes/s.

Small probes at the usual interval of 19.5 s would keep an honest path out for minutes, so they follow each other after 4 s. That at first failed `TestRevalidationPairsStayWithinTheAllowance` in half of the seeds:
they had used the allowance on which the next large pair counted. That pair now waits 25 s after the last of them.

Once windows refilled sooner, an evicted relay returned within the test's minute, and 3 of 120 seeds failed. An eviction now gives the relay's next path the highest doubt, unless the relay was only absent. None of 1,080 seeds failed then, and 2 of 2,006 new ones, which were not traced.

Nine relays with delays of 5 to 30 ms, three of them dropping. Seeds of 20 over the allowance, before and after:

| The user's responses | Bursts | 30% | 50% |
|---|---|---|---|
| 3 kB, twice a second | 9, 0 | 8, 0 | 4, 0 |
| 50 kB, once a second | 20, 0 | 17, 0 | 14, 0 |
| 500 kB, every 5 s | 20, 10 | 20, 0 | 19, 1 |

## Cost

`peak.toml` in virtual time at scale 0.1, seeds 101 to 103:

| Added delay after one, two and three losses | Probe p50 (s) | Probe p99 (s) | Stream p50 (s) |
|---|---|---|---|
| None | 0.361, 0.350, 0.399 | 0.803, 0.803, 0.961 | 0.737, 0.487, 0.530 |
| 25, 200 and 675 ms, as in the tables above | 0.361, 0.357, 0.403 | 0.861, 0.827, 0.961 | 0.717, 0.501, 0.534 |
| **12, 90 and 700 ms**, and the first run of losses counts once | 0.361, 0.350, 0.407 | 0.827, 0.779, 0.970 | 0.715, 0.487, 0.535 |

With the smaller delays, still none of 300 seeds of the light user and none of 120 with responses of 3 and 50 kB exceeded the allowance. The last row ran without the doubt's passage to a relay's next path.

## Drops in one direction

The deliveries of the clean direction paid the debt of the other. Now only an end's own confirmed packets, acknowledgments included, end a doubt from the loss of its own.
That fails no path. `peak.toml` at scale 0.1, seeds 201 to 203, had a probe p99 of 0.878, 0.896 and 0.861 s before, and 0.861, 0.896 and 0.869 s after.

Three of nine relays drop 30% or 50% at random. The user echoes 3 kB twice a second, or exchanges 3 kB for 50 kB once a second. Each cell gives the share of seeds over the allowance, from the best to the worst case, with 50 or 100 seeds per case.

| The relay drops | Counted traffic | `de06272` | Before | Now |
|---|---|---|---|---|
| Both directions | Both | 68 to 96% | | 0 |
| One direction | That direction | 28 to 98% | 0 to 32% | 0 to 2%; 2 of 1,827 further seeds |
| One direction, which carries at least as much data as the other | Both | 88 to 98% | 0 to 3% | 0 to 2% |
| The direction of the 3 kB and the acknowledgments | Both | 94 to 98% | 70 to 92% | **76 to 90%** |

### Why the last row is an inherent limit

Such a relay goes on getting the large direction, and delivers all of it. To take that away within 15 s, an end must judge from the packets of the small direction.
In 54 traces, the relay got a median of 10 of those in the 15 s from its first drop, and a tenth of the relays got 3 or fewer.

| Rule | A relay that drops 30% escapes, with 10 or 3 packets | An honest relay that loses 1.2% is avoided |
|---|---|---|
| Avoid it after one loss | Never | After every loss: once in 83 packets |
| After a second loss | 0.7^9 = 4%, or 0.7^2 = 49% | After 10% of its losses |

An escape in 1 of 1,000 needs 20 further packets within the 15 s. The fifth and sixth attempts added them, and evicted honest relays or broke flows.
[Sending the existing acknowledgments on the doubted path](prototypes/acks-on-doubted-paths.patch) adds none, and left 12 to 13% of the seeds instead of 85 to 91%. In one traced failure the relay passed the 8 packets that followed its drop.
It was not kept: it closes nothing, and moves acknowledgments off the fastest paths after every honest loss.

## What else remains

A relay that drops for 1.5 s of every 3 s, beside a user who downloads 500 kB every 5 s, passes a whole burst of over 20 packets in about every other download, which ends its doubt.
In 40 seeds, 23 of 120 such relays exceeded the allowance, and they dropped 47% of what they got after the 15 s. We had guessed, wrongly, that it was far less than a fifth.

That user samples the relay three times in 15 s. A quarter of such relays pass the second and the third sample, and have then shown one outage of 1.5 s, as an honest phone does.
The bound would thus need the avoidance of every relay after one fade. A debt that grows with the lost packets would end such traffic later than 15 s; it was not tried, and would lengthen the doubts of honest relays whose queues overflow.

No test of single packets can be certain either: a relay that drops 30% passes 20 in a row with a chance of 1 in 1,250.

## Rejected by reasoning

| Option | Why not |
|---|---|
| A fixed large penalty after one loss | At the loss of `peak.toml`, most of a light user's paths would be out of use |
| Evict after a failed recheck | It happens to about 3% of an honest idle path's losses at 1% of loss, and a small cell admits the relay again |
| Start the lease at the first loss, and renew it only after enough confirmations | Shared loss would end all leases, and so break flows |
