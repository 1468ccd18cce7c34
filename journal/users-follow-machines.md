# Users follow machines, and relays follow load

## Problem

In the launch run of `de06272` ([the time table](launch-time-table-de06272.md)), half of the 12 slowest cells had slow gateways, which kept serving. Long after the last fault, 13 cells refused
1,281 flows per second while about 100 had room. One number, the headroom, mixed the gateway's machine with its cell's relays, and moved users for both. A separate refill moved relays only into a cell that had
lost half of them. [cell-assignment.md](cell-assignment.md) has that design.

## Options

An earlier study compared prototypes on `de06272`, with two slow gateways of eight and cells of 80 relays. Each entry is the steady probe p99 and the failed requests, over three seeds.

| Variant | Steady | Without the fiber relays | After their return |
|---|---|---|---|
| `de06272` | 2.03 s, 0.36% | 2.89 s, 1.15% | 1.32 s, 0.16% |
| Weights for users alone | 1.45 s, 0.32% | 2.51 s, 1.14% | Infinite, 3.12% |
| A controller for relays alone | 1.54 s, 0.34% | 1.93 s, 0.03% | 1.26 s, 0.07% |
| **Both (chosen)** | 1.04 s, 0.05% | 1.39 s, 0.06% | 1.12 s, 0.06% |
| One weight for users and relays | 2.94 s, 6.05% | 3.35 s, 1.23% | 2.72 s, 2.26% |
| Relays that serve guest gateways | 3.13 s, 0.65% | 1.95 s, 0.24% | 1.36 s, 0.15% |

With one weight, the relays leave with the users, and the open flows that cannot move starve. A backlog in the users' weight oscillated, and a need without a floor for open flows drained a slow cell to 5 relays.
[docs/placement.md](../docs/placement.md) describes what was built.

## Results

[prototypes/gateway-faults-test.diff](prototypes/gateway-faults-test.diff) adds the scenario and the test to `de06272`; later commits need its few conflicts resolved. Cells of 80 use `-slow-gateways 2` and seeds 501 to 503, which no tuning used.
Cells of 350 add `-slow-gateways 1 -fault-scale 1.4 -fault-gateways 4 -fault-steady -fault-end-s 55`, with seeds 401 to 403. Failed requests omit the long polls and the dead gateway's flows.

| Measure | `de06272` | Now | Target |
|---|---|---|---|
| Steady probe p99 over that of a healthy fleet: cells of 80 | 1.38 s; a healthy fleet had 1.00 s on seeds 401 to 403 | 0.92 / 0.89 s = 1.03 | 1.05 |
| The same, cells of 350 | 1.48 s | 0.85 / 0.84 s = 1.01 | 1.05 |
| Probes at slow gateways from 30 to 55 s, of their share: 80; 350 | 67%; 58% | 0.5%; **5.2%** | 5% |
| Failed requests without the fiber relays; after their return | 0.60%; 0.27% | 0.013%; 0.006% | 0.1%; 0.05% |
| Probe p99 in the 10 s after a death | 2.20 s | **1.88 s** | 1.3 s |
| Refused flows in three whole runs | 97 | 0 | |
| Steady lookups per second at launch size: 80; 350 | 2,198; 1,393 | 453; 443 | 1,400; 500 |
| The same in the 10 s after a death | 5,165 | **4,037** | 2,500 |
| Relays of the restarted gateway after 15 s | 58 to 66 | 74 to 78 | 60 |

"Now" includes other changes since `de06272`, and the gateways' offers of relays account for most of the fall in steady lookups. With those offers but the old placement, two other seeds had a steady p99 of 1.62 s, and 2.2% of the requests failed without the fiber relays.

On real processes, `gateway-slow.toml --scale 0.32 --gateways 4` ran once with each placement. Failed requests fell from 0.26 to 0.05% and lookups by half, and the p99 was 0.95 and 0.97 s. The harness rejects both runs, because other work kept the machine at 100% CPU.

| Scenario | `de06272` | Now |
|---|---|---|
| `users-far-from-relays --scale 0.3`, seeds 511 and 512 | Fails | Passes: no request fails, and the p99 is 1.14 and 1.35 s |
| `region-lost-ipv4 --scale 0.3 --gateways 6`, failed requests after the return, seeds 411 and 412, which tuning used | 0.07%, 0.50% | 0.27%, 0.39% |

Each step's gain, on seeds 401 to 403 with cells of 80:

| Controller | Steady p99 | Failed without the fiber relays | After their return | Attaches per user |
|---|---|---|---|---|
| The study's constants: a minimum of 56 relays, and half a need more per unit of pressure | 0.95 s | 0.099% | 0.31% | 59 |
| Reachable capacity, a minimum of half the mean that spares no fast relay, and twice that gain on a mean pressure | 0.89 s | 0.014% | 0.039% | 66 |

The parts of the second row were not measured alone there. In the first 80 s of `region-lost-ipv4`, reachable capacity alone lowered the failed requests of two seeds from about 1.3 and 2.3% to 0.28 and 0.81%, and the lower minimum and the gain changed little.

## What the prototype lacked

| Subject | Chosen | Rejected |
|---|---|---|
| A slow region | Each user has its own weight, below 0.25, under which a cell counts as full | A state "slow". A region's only gateway would lose and regain all users at one threshold |
| Listing relays | The three best cells by weight. The winner by weight never follows the first healthy cell of the unweighted order, so weights reveal no cell behind the third healthy one | Three unweighted cells and a fourth for emergencies, which needs a second selection rule in the gateway |
| Hostile users | The bounds on a need apply after the normalization | Bounds before it. An inflated cell also shrinks the others' shares, and so reached four times its share on paper |
| A refusal at the gateway's limit | A reason of its own in the flow's reset | Only a redirect message. It follows the reset in the packet, so the sender would already have failed the open |
| Slow standbys | The sender announces its standby, and the gateway asks 0.2% of its users per second to replace a slow one | Telling all at once: with a quarter of the gateways slow, that is 37,500 lookups at launch size |
| A restarted directory | Unknown gateways count as healthy, so only their own users wait | Refusing every lookup whose standby is unknown. One dead gateway then delayed all users of a small network |
| The summary record | The same length, with the weight in the place of the headroom | Varints. A gateway of the previous release could not have read the feed during the documented upgrade |

## Wrong guesses

- **Stickiness seemed harmless.** With a factor of 1.3 for the current cell, displaced users whose two cells are nearly tied never returned to a restarted gateway. A healthy first cell now wins without it.
- **A limit seemed like a delay.** A burst of flows set a weight to 0, and all idle users of that region moved to the next. Only a high delay now moves idle users.
- **Relays should follow users across regions.** In `users-far-from-relays` that failed 2.5% and 11% of the requests in two runs, against 4.6% before. An imported relay doubles the distance, and its new gateway underestimates it at first.

  | Change, cumulative | Users in the region without relays, of 1,012 | Failed requests | Probe p99 (limit 1.8 s) |
  |---|---|---|---|
  | Relays follow users | 980 | 2.5 to 11% | Infinite |
  | No returns into a backlog, or to a loaded cell of distant relays | 567 to 643 | 0 to 0.05% | 3.1 to 4.7 s |
  | The directory counts its own recent assignments | 266 | 0 to 0.04% | 1.08 to 1.36 s |

  The summaries count a user about 2 s after its lookup, and the surge lasts 5 s.
- **All capacity seemed usable.** In `region-lost-ipv4`, one cell kept a backlog at 55% utilization, and a threefold gain for the backlog only gave it more relays. A trace by NAT class showed that its public and cone
  relays were full, and that a third of its capacity was behind symmetric NATs and carried nothing. Moving busy users had hidden that. Supply now counts such relays only as far as they carry load.
- **A minimum of 56 relays seemed cheap.** Two slow cells kept a fifth of the fleet's capacity for an eighth of its load, partly because a cell at its minimum could not give a fast relay away.

## Not done

- **Small cells.** `small-cells.toml` still fails. With 25 relays most cells have no fast one, and moving it only moves the backlog. Using fewer cells has to happen before the users arrive, because their open flows
  keep relays in the emptied cells for minutes. It also needs a rule that gives a spare gateway relays when the others reach their limits or die.
- **A second live gateway**, the only variant of the study that shortened a failover. A failover also still costs one lookup at once.
- A moved relay loses its rate estimate. The ticket could carry it.
