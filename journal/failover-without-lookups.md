# A failover needs no lookup, and no second live gateway

## Problem

After [the weights](users-follow-machines.md), a gateway's death still caused 4,000 lookups per second at launch size, against a target of 2,500, and a probe p99 of 1.9 s against 1.3 s.
Each displaced user made up to two lookups, one for the new window and one for the next standby. Some failovers reached a slow gateway, because replacing a slow standby also cost a lookup, and so was rationed.
A user's own outage could change the source address, and one open had been refused when its gateway died during a move.

## Method

[prototypes/request-log.diff](prototypes/request-log.diff) prints each request, lookup and cell summary of a scenario in virtual time. The first table has `gateway-faults.toml` with `-fault-scale 0.32 -fault-gateways 4 -fault-shift-s -33 -fault-end-s 32`:
one gateway of four dies, twice the usual share. Seeds 621 to 623 give 745 probes in the 10 s after it.

## Options

| Variant | p99 after the death, pooled (each seed) | Lookups/s then; before, at launch size | Attaches per user | Handshakes per user | p99 before |
|---|---|---|---|---|---|
| `281441b` | 1.89 s (1.89, 1.80, 1.95) | 4,975; 0 | 30 | 1.24 | 0.84 s |
| **Two standbys, relays from the new gateway, and a connect while an open is late (chosen)** | 1.59 s (1.57, 1.57, 1.79) | 1,512; 0 | 34 | 1.24 | 0.85 s |
| Also a live second gateway for a minute after each open | 1.19 s (1.09, 1.36, 1.28) | 2,662; 887 | 61 | 2.42 | 0.91 s |
| The same, and a switch without waiting for the outage | 1.09 s (0.99, 1.28, 1.39) | 2,675; 879 | 61 | 2.43 | 0.95 s |

The step from 30 to 34 attaches came with other commits: one seed had 34.2 without the chosen change and 34.1 with it. The parts of that change were not measured alone.

**The live second gateway** ([the patch](prototypes/second-live-gateway.diff)) does meet the 1.3 s. It gains 0.4 s for the few requests in the first two seconds after a death, and costs twice the sessions and 76% more attaches all the time.
The [launch run](launch-run-281441b.md) had just shown what additional sessions do to loaded machines, so we rejected it. Without it the floor is the outage's 0.85 s plus a whole request on a new window.

## The whole fault sequence

`gateway-faults.toml` with `-fault-scale 0.64 -slow-gateways 2 -fault-shift-s 30 -fault-end-s 165`. The faults come 30 s later than before, because [the weight now waits](stable-weights.md).
Seeds 611 and 612 ran before the gateway's rate for a shared bottleneck (`87b24da`), and 641 and 642 with it. Failed requests omit the long polls.

| Measure | 611 and 612 | 641 and 642 | Target |
|---|---|---|---|
| Probe p99 from 60 to 83 s, over that of a healthy fleet (one seed each) | 0.92 / 0.87 s = **1.06** | 0.95 / 0.86 s = **1.10** | 1.05 |
| Probes at the slow gateways, of their share: from 30 s on; from 60 s on | **41%**; 0% | **43%**; 0% | 5% from 30 s on |
| Failed requests without the fiber relays; after their return | 0.015%; 0.025% | **0.14%; 0.42%** | 0.1%; 0.05% |
| Probe p99 in the 10 s after the death | **1.54 s** | **1.40 s** | 1.3 s |
| Lookups per second at launch size: steady; after the death | 174; 1,050 | 327; 772 | 1,400; 2,500 |
| Relays of the restarted gateway after 15 s | 69, 76 | 68, 67 | 60 |

The first 10 s of the redirects had the most lookups, 2,156 per second in the second pair. Nearly all failures of that pair are pages in one cell of seed 641, which kept a backlog at 60% utilization. We did not trace it.

Cells of 350 relays (`-fault-scale 1.4 -fault-gateways 4 -slow-gateways 1 -fault-steady`, seed 611) had a p99 of 0.89 s against 0.78 s, and 183 lookups per second.

On `launch-slow-machines.toml`, seed 8, 1.2% of the requests failed from 30 to 50 s with both changes, and 1.3% at `281441b`. The slow gateways now keep their users until about 25 s, so the gain of their better rate is spent.
`gateway-slow.toml --scale 0.64 --gateways 8`, seed 641, fails 0.23% of the requests (limit 0.1%), with a p99 of 1.57 times the ideal (limit 1.5).

## Moving the users of a slow gateway to their standbys

That needs no lookup, so it could be faster than the budget of redirects ([the patch](prototypes/moves-to-the-standby.diff)). On `gateway-faults.toml`, seed 601, the slow gateways' share of the probes from 10 to 30 s fell from 35 to 9%, and the p99 from 1.70 to 1.06 s.
But on `launch-slow-machines.toml`, seed 8 at half scale, the link that a quarter of the users share collapsed:

| Moves | Mean delay on that link | Probe p95 from 20 to 30 s |
|---|---|---|
| Through a lookup, 3.75% of the users per second; with and without the early connects | 0.08; 0.19 s | 1.7; 3.2 s |
| To the standby, at the same rate; the same two variants | 0.63; 0.50 s | 6.8; 5.5 s |
| To the standby at twice that rate, given up if the attaches wait in a queue | 1.04 s | 14.5 s |

We first blamed the rate, and then the early connects. Both guesses were wrong. Such a move makes about seven attaches more, because its provisional public relays are replaced at once, and that link has no slack. Redirects therefore still use a lookup.

## The user's own outage

A test with outages of 0 to 80 s in each direction, and with a new address, changed the gateway of 1 to 3 of 18 users in 11 of 12 runs of `281441b`. The causes were outages that end the session, and new addresses.
When the link returns, the standby's fresh window wins the race against the old one.

| Evidence of an own fault | Result |
|---|---|
| The link's return, as the address requests show it | Missed a new address for up to a second. Without directories, it would recur and postpone the failover for ever |
| No answer to the first round within twice the known round trip | Delayed failovers on slow links, whose round trip was not yet known |
| **The same, judged by the round trip to the standby's relays, or a new address (chosen)** | No change of the gateway in 160 runs. The old gateway gets twice the silence and at most 3 s, from when the standby delivers, and one lookup if its session has ended |

A fixed 3 s needed a threshold: at 0.5 s of silence one run in 60 still changed the gateway, and at 0.2 s two tests of failovers missed their time limits.

## Smaller findings

- **The refused open** had been sent to the old gateway while it still seemed to deliver. Only a failover withdrew such opens, and a redirect did not.
- **A gateway knows of a death later than the users who arrive from it.** It sent them back, or recommended the dead gateway as their standby. It now waits 5 s after an arrival.
- **A standby's batch can be stale.** A restarted cell with one relay still had 18 in the directory, so a window's own lookup overrides the batch's size.
- **`region-lost-ipv4.toml`** fails at `--scale 0.3 --gateways 6` because cells of 50 relays are too small: 0.08 to 0.19% of the requests fail there before the fault, and 0.27% after the return. At `--scale 0.6`, seed 631, it passes with none and 0.028%.

## Not done: fewer cells than gateways

`small-cells.toml` fails on two seeds of three, with 0.2 to 0.3% failed requests. Its three cells with a fiber relay run at 50 to 70%, and the other seven use 85 to 100% of the relays that their users can reach.
No move of relays divides a fiber relay, and halving the minimum of relays per cell changed nothing. The same relays pass behind five gateways (0.024%, a p99 of 1.20 times the ideal) and behind three (none, 1.09).

Leaving gateways empty automatically would have to be decided in the seconds before the users arrive, from the number of relays alone. The start of a large fleet, and a loss of half of its relays, look the same in those seconds,
and would put all users on a few machines. So the operator chooses the number of gateways.
