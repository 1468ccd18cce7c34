# Reaching relays from behind a symmetric NAT

All figures are from `lirra-fleet simulate`, one run per seed. Other parts of the system changed between the tables, so compare only within one.

## Problem

On carrier-nat.toml, users behind symmetric NATs need more than the public relays have, while cone relays have room.

## What each mechanism gains

Scale 0.3, seed 102:

| Variant | Failed requests | p99 / ideal | Traversals |
|---|---|---|---|
| Reserved public relays only | 0.21% | 1.17 | 0 |
| Traversal only | 0.029% | 1.09 | 776 |
| Both, from 0.7 Mbit/s over 30 s | 0.029% | 1.08 | 794 |
| Both, from 0.5 Mbit/s over 10 s | 0.029% | 1.07 | 1,531 |

Traversal is the whole gain. The lower threshold doubles its cost for nothing.

## A rate threshold alone fails

The first policy traversed only for users who sustain 0.7 Mbit/s. On overloaded public relays nobody does: with 5% public relays at a load ratio of 0.4 there were 66 traversals
and 12% failures, while the cone classes were under 40% utilized. A sender now also traverses while it is backlogged. Failed requests at full scale:

| Case | Rate threshold only | With the backlog trigger |
|---|---|---|
| carrier-nat, seed 413 | 0.10% | 0.005% |
| carrier-nat, seed 415 | 2.1% | 0.060% |
| 5% public, load 0.3 | 3.1% | 0.023% |
| 5% public, load 0.4 | 12% | 0.084% |
| 5% public, load 0.5 | Not run | 0.22%, which fails |

With the rate threshold only, seeds 411 and 412 passed, and 414 failed with 0.41%. The carrier-nat runs with the trigger also had the two changes of the next paragraph.

About 22% of traversals fail. The first guess was the probe budget of fast relays, but flatter weights changed nothing. In an instrumented run, two thirds of the failures ended
before their timeout, as a declined introduction does. Opening a second set of ports after each failure was therefore dropped.

## Reserving public relays

| Rule | Result |
|---|---|
| While they are more utilized than cone relays | No gain on seed 411: 0.027% failed, against 0.020% without. Most senders look up before the cell is loaded |
| Also in an unloaded cell, below a third of the capacity | No measurable gain: 0.057% against 0.060% on seed 415. **It was active on peak.toml too**, which was not checked before it was merged: latency.toml went from 1.08 to 1.17 times the ideal p99, because ordinary users lost the fiber relays |
| Only below a fifth of the relays and a third of the capacity | **Chosen.** latency.toml is at 1.04, together with other changes |

A directed test shows that cone users leave reserved relays. No scenario has shown a gain from that.

## Freshness of an attestation

Relays' clocks are unreliable, and the gateway must not see the address. The relay therefore asks the signing directory for its clock, which costs one round trip per traversal.

## Routers that accept unsolicited input

While the sender's ports opened first, the test through nftables took 17 to 48 s where the relay's router has an accepting input chain, and timed out in one of seven runs.
The relay now sends its first 512 probes before any port opens. The case then takes 13 to 14 s with its setup, like the other two, in four of four runs.

## Full public relays

With 5% public relays, these reach their attachment limits. A symmetric user kept two of them, repeated its lookups, and traversed only after 4 s of backlog. Scale 0.3, load ratio 0.5, seed 1:

| Trigger | Failed requests | p99 / ideal | Lookups per user and second | Traversals |
|---|---|---|---|---|
| Fewer than two relays | 0.33% | 3.39 | 0.041 | 1,345 |
| And from 0.25 Mbit/s | 0.27% | 2.92 | 0.038 | 1,376 |
| And backlogged for 20%, with 8 pairs | 0.20% | 1.80 | 0.029 | 2,281 |
| And backlogged for 10% | 0.002% | 1.73 | 0.041 | 1,737 |
| Fewer than four relays | 0.13% | 1.57 | 0.029 | 1,725 |
| Fewer than six, if busy in the last 30 s | 0.026% | 1.75 | 0.024 | 1,854 |
| Fewer than six (chosen, where public relays are reserved) | 0 | 1.26 | 0.013 | 2,432 |

Seed 2 passes either way, with 1.30 before and 1.45 after. Ten relays need over twice the traversals of six, and gave no lower p99 at a load ratio of 0.6.
At that load and scale, two of four seeds still fail, with 0.19 and 0.32%; seed 11 had 0.48% before. Without the condition on reserved relays, an idle user of a small cell would traverse too.

In a failing run, 22% of the traversals failed, nearly all because the relay had used up its probe budget. The sender cannot learn that, and waits 10 s.
Taking candidates from the end of the weighted order changed nothing. A refusal through the gateway was not built.

## Port mapping

It is on by default for the command, because public relays are the scarce resource and the gateway verifies each mapping. The Go API leaves it off: an application must get its owner's consent.
The gateway's probes notice a lost mapping within about 17 s, so the relay does not listen for the router's announcements.

## Not built

Traversal toward symmetric relays.
