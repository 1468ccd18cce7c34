# Tail latency

Figures are single `lirra-fleet simulate` runs at scale 0.3 to 0.4. Differences in p99 below 3% are noise.

## What each mechanism gains by itself

Peak traffic, seed 12, each row with one mechanism removed:

| Removed | p99 / ideal | Mean time beyond ideal | Slowest 1% beyond their ideal | Wire ratio |
|---|---|---|---|---|
| Nothing | 1.09 | 40 ms | 142 ms | 1.153 |
| Repair packets | 1.28 | 84 ms | 378 ms | 1.125 |
| Copies of opens and requests | 1.15 | 57 ms | 358 ms | 1.136 |
| Queue allowance for short messages | 1.15 | 82 ms | 284 ms | 1.145 |
| Access pacer | 1.15 | 45 ms | 371 ms | 1.164 |
| Early resends | 1.08 | 39 ms | 142 ms | 1.140 |

## Early resends

They gain nothing on peak traffic, and on the second fleet they raised the wire ratio from 1.245 to 1.294. We tried to delete them, but the
p99 of 100 KB responses on the six-link testbed then rose from 206 to 267 ms (four runs each): later responses of a flow have no repair
packets. A session now resends early only while a quarter of its late packets turn out to be lost. That gives 203 ms and 1.265.

## Queue allowances

The model's 150 ms for every message of up to 64 KB was too much. Such messages are about 40% of the bytes, so they filled the queues that
they were meant to pass.

| Allowance (seed 11) | Peak, mean excess | 200 KB probes, mean excess | Second fleet, p99 |
|---|---|---|---|
| 80 ms | 74 ms | 221 ms | 2.23 s |
| 45 ms | 66 ms | 424 ms | 2.25 s |
| 120 ms for a flow's first response, 40 ms otherwise | 69 ms | 162 ms | 1.84 s |

In a shorter run 150 ms gave 86 ms on peak traffic where 80 ms gave 72. We kept the split, with 150 ms for the first response.

On the second fleet, messages waited for their best paths, which other sessions kept taking. Using any path after 30 ms of waiting lowered
the p99 from 7.2 to 3.1 s and changed nothing on peak traffic.

## Tried without gain

Two seeds each, against 68 and 57 ms of mean excess:

| Change | Mean excess | Verdict |
|---|---|---|
| Bursts of 12 ms instead of 25, without a minimum size | 59, 46 ms | p99 unchanged, and more system calls |
| 25% repair instead of 14% | 64, 54 ms | p99 unchanged, 1% more wire bytes |
| 13 relays instead of 10 | 61, 47 ms | p99 unchanged. 12 relays already cost an idle user 175 bytes/s |
| Fewer public relays for senders that can reach others | 66, 57 ms | No change |
| Five times the starting weight for configured relays | 70, 54 ms | No change, and it rewards liars |

A priority quantum of 50 ms at the relay, for attachments that had been idle, gave 82 against 83 ms and more spurious resends.

## The floor

With only probes and idle flows, `latency.toml` has a p99 of 1.03 times the ideal and `second-fleet.toml` 1.23 times. No scheduler can gain more than 8% on the first,
and the second's target of 1.25 leaves nothing for load. Its load is also higher than its ratio of 0.55 suggests. Few users reach the 30% of its wireless relays that are behind a symmetric NAT,
and the others are configured at their mean rate. Relays with 16 or more attachments carry 87 to 92% of their estimated rate, apart from the servers, of which the honest ones are 88% utilized.
We had blamed stale candidates.

## A second search

These figures pool the probes of two or four seeds at scale 0.32. "Tail" is the mean of the times from p98 to p99.7, divided by the same mean of the ideal times.
It still varies by about 0.01 between equivalent builds. "Excess" is the mean time of the request and response beyond their ideal.

| Change on `latency.toml`, seeds 1 and 2 | Tail | Excess | Verdict |
|---|---|---|---|
| None | 1.112 | 56 ms | |
| Five copies of opens, answers and small requests | 1.102 | 56 ms | Kept as four copies of opens and answers. More copies of requests cost the second fleet capacity |
| 3 + n/3 repair symbols for n packets instead of 2 + n/7 | 1.097 | 51 ms | 2% more wire bytes. Kept as n/12 more, for short first responses only |
| First responses ignore the limit on active users | 1.108 | 51 ms | Herds; see below |
| An initial downlink rate of 40 Mbit/s instead of 12 | 1.115 | 57 ms | No gain |
| Three times the path window for short messages | 1.101 | 56 ms | A variant gave 1.123, so noise |
| An idle path's delay decays to its minimum | 1.117 | 56 ms | No gain, although traces show bursts that leave 60 ms in the estimate |
| Small packets discount a relay's backlog, which its fair queue lets them pass | 1.113 | 57 ms | No gain |
| Bursts of at most 10 packets | 1.116 | 55 ms | No gain |
| Strict priority for first responses at the relay | 1.105 | 47 ms | See below |
| That, and a relay burst of one packet plus 4 ms instead of at least two packets | 1.097 | 44 ms | The burst is kept: one packet less waits in the modem |

**Priority at the relay.** The first version, `8ecce58`, marked packets with a type of their own. A hostile relay could drop that type and forward every probe, so we replaced it.
In `680f35b` the relay gives each queue a budget of 100 ms of its rate, within which it sends 16 packets per round. That lowered the excess by 4 ms, did not move the tail (1.099 against 1.094),
and raised the second fleet's late segments from 25 to 31%. Removed.

**Crowded relays.** Fast relays are often at their limit of active users with a short backlog. A limit 25% higher for first responses gained 7 ms. But relays that collapse above 50 users
were then collapsed 3.2% of the time instead of 0.5%. Removed.

**Weights.** Users behind a symmetric NAT have 16 ms less excess, because their windows have few phones. Weights that fall with the relay's round trip, and a third of the weight for unmeasured relays,
gained 4 to 8 ms, but raised the second fleet's late segments from 13 to 20%. Not adopted.

**Fresh candidates.** Asking the gateway for three candidates at each replacement bounds what fresher batches can gain. On one seed, the p99 went from 1.12 to 1.13 times the ideal on `latency.toml`,
from 1.30 to 1.22 without configured rates, and from 1.75 to 1.72 on the second fleet. It makes 0.04 lookups per user and second, twelve times the limit.

**Repair in a full cell.** At a load ratio of 0.8 the cell sent no repair symbols, and the p95 of the excess was 360 ms. The n/12 symbols now remain, for 0.3 to 0.4% of the wire bytes.

**A plan that the budget refused.** With more symbols, `TestHostileUserDoesNotDelayOthers` failed: its lossless p99 had risen from about 210 to 235 ms. The scheduler divided data and symbols among the paths,
and the budget then refused all symbols, so the last paths got nothing and the first ones too much. The count now fits the budget.

The kept changes together, on the new seeds 5 to 8:

| Scenario | p99 before | After | Tail before | After | Cost |
|---|---|---|---|---|---|
| `latency` | 908 ms | 896 ms | 1.110 | 1.094 | 0.5% more wire bytes, 0.9% more packets |
| Load ratio 0.8 | 1,154 ms | 1,014 ms | 1.41 | 1.25 | Late segments 10.9% instead of 10.4% |
| `second-fleet` | 1,987 ms | 1,822 ms | 2.33 | 2.15 | 0.12% failed instead of 0.07% |

## What remains

The slowest probes are mobile users with far origins, whose ideal is already 0.7 to 0.8 s.

On the second fleet, the gateway's bursts overflow the relays' shallow downlink queues, and most learned queue limits end near 8 ms. That is no false alarm. A floor of two or three packets, five times faster
growth of the limit, and a higher loss threshold each raised the tail, from 2.09 to between 2.16 and 3.27. With 200 ms queues in the scenario, the tail falls from 1.86 to 1.69 and the wire ratio from 1.29 to 1.24.
That bounds the gain of a gateway that holds packets back itself, which would cost it a system call for every few packets.
