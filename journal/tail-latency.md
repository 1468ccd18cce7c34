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

## What remains

The slowest probes are mobile users with far origins, whose ideal is already 0.7 to 0.8 s. The second fleet misses its targets: its wireless
relays live about 90 s, less than a cached batch of candidates, so they stay a third utilized while the others are full.
