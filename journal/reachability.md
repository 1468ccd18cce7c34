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

Through nftables, a user with only cone relays connects in a few seconds. Where the relay's router has an accepting input chain, the whole test took 17 to 48 s, and timed out in one of seven runs.
It is not part of the test suite.

## Port mapping

It is on by default for the command, because public relays are the scarce resource and the gateway verifies each mapping. The Go API leaves it off: an application must get its owner's consent.
The gateway's probes notice a lost mapping within about 17 s, so the relay does not listen for the router's announcements.

## Not built

Traversal toward symmetric relays.
