# A rate lowers the weight only if the gateway's own link shows it

## Problem

A rate in force counted as 25 ms of the gateway's delay, whoever had the queue. In [the third launch run](launch-run-third.md), 24 gateways fell below half of their weight, most of them at 25 to 30 ms: a rate, and a punctual event loop.
Five had hardly any stolen time, and the queue was in front of their relays and users. Moving those users ended no queue and added load. The rate then stayed in force for the remaining flows, so most of the weights never returned.

## Options

| Option | Result |
|---|---|
| A rate never counts | Not built. A gateway with a full link would keep its users for ever |
| A rate lowers the weight slowly, so that only a part of the users leave | Not built. Behind a link of 72% of the demand, the delay lasted until nine tenths of the users had left, because their streams stay. It would only have prolonged that |
| The measured queue replaces the 25 ms | Not built. A rate holds its queue at 50 ms, so every such gateway would count as starved, and lose its users sooner than before |
| **The measured queue and loss bound the 25 ms (chosen)** | No delay is higher than before |

A gateway sends Hellos to the next three gateways on other machines: every 2 s for the base round trips, and four times per second with the size of a data packet while it has a rate. The median of the three counts, and 1% of loss counts as 10 ms.
Without an answer, or without a peer, a rate counts in full.

## Results

One gateway of four is limited from second 20 on, at scale 0.32 and seed 1121. The last row is `TestOnlyAQueueAtTheGatewaysOwnLinkLowersItsWeight`, on 25 seeds.

| Bottleneck | Delay | The weight starts to fall after |
|---|---|---|
| Own link at 72% of the demand, with a queue of 200 ms | 24 ms | 31 s |
| The same with a queue of 10 ms | 24 ms | 35 s |
| The first, and pauses for 40% of the time (`gateway-slow.toml`) | 43 ms | 16 s |
| A queue in front of all relays | | Never, within 60 s |

On real sockets the probes measured 0.5 to 2 ms beside such a queue. Real processes on one machine share an address, so that check omitted the rule for other machines.

## Limits

- A link with a queue per destination passes the probes without a delay. So does a data center's uplink, if the peers are inside it. Such a gateway keeps its users, and still reports itself as impaired.
- A gateway whose machine lacks the CPU time for its network stack still loses its users, because its probes wait too.

## Relays return to their own cell

Donors chose relays at random, so a restarted cell regained 10 of its 56 relays, and their prefixes stayed divided. Those whose cell at equal weights is the target now go first, and it regains 48 to 51.
