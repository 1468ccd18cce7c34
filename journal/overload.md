# Overload

Figures are single runs: `overload.toml` in virtual time at scale 0.2 to 0.35, unless noted.

## Accepted flows

The first run broke 778 flows and had a stall of 22 s that nobody reported. There were three causes.

- Uploads and short messages kept every relay's backlog above the allowance of bulk data. A flow that has waited 1.2 s now sends one packet regardless of the pacers.
- That guard first applied only to the blocked queue, so one blocked short flow starved a hundred bulk flows. It applies to both queues.
- The gateway counted resends of bytes that repair had already restored as progress, while the application saw none (18 s, with real processes).
  The receiver now has its own stall timer, and late repair packets are dropped.

At full size one flow still broke. A one-packet message waited for its best path, which bulk data kept full, and blocked the whole short queue
behind it. One-packet messages now also use any path after 30 ms.

## Admission

| Rule | Goodput / capacity | Failed requests, 5 to 35 s after the overload |
|---|---|---|
| Refuse above 1.2 backlogged sessions per relay; no redraws while saturated | 0.67 | 20% |
| Refuse above 0.8; redraws continue | 0.72 | 5.9% |
| Limit the rate of opens to what keeps the backlog constant; no repair packets while saturated | 0.75 | 2.5% |

A threshold on the backlog refuses until the backlog has drained. A limit on the rate admits normal demand sooner. Capacity includes relays
behind symmetric NAT (11%), which only public users can reach, and 15% of the wire bytes are not goodput, so about 0.78 is the ceiling.

## A gateway behind its own socket

A 2 s SIGSTOP of a one-core gateway with 5,000 users at 1 Gbit/s never recovered: 11,604 blackhole verdicts, 85 honest relays excluded,
and flows broken. The socket buffer held seconds of probes, so every timeout fired, and every probe cost an answer.

Slower probes after an outage did not help. The gateway now estimates its input lag as the least queueing delay in any session's
acknowledgments. While it lags it postpones path timeouts, answers a round of probes with one packet, and beyond 0.5 s refuses new flows.
The same test then had no verdict and no broken flow, and was back at full goodput after about 8 s.

## Unequal cells

A small cell that has drawn none of the fast relays can be overloaded while the others are not. A cell under pressure now asks some busy
users to open new flows elsewhere. Four cells of 75 relays (`gateway-paused.toml`), with 10% of the busy users asked every 5 s:

| Rule | Failed requests, seeds 1 and 2 | Late stream segments | Handshakes of 1,125 users |
|---|---|---|---|
| No moves | 0.43%, 0.52% | 17%, 36% | 1,450, 1,446 |
| To a less utilized cell, and home again at once | 0.05% | 13% | 3,747 |
| The same, but not home while home is busier | 0.43% | 17% | 2,567 |
| By backlog per relay instead of utilization | 0.33%, 0.26% | 12%, 22% | 3,107, 2,636 |

Utilization misleads, because capacity includes relays that few users can reach. We kept the last rule and lowered the share to 6% without
measuring it again. The second row failed fewer requests, but it is a single run, and it moves users back and forth.

A pause of 5 s or a synchronized burst also exceeds the backlog target for a moment, so refusals start only after 4 s above it.
