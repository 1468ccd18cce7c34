# Gateways stay spare while their region has few relays

## Problem

`small-cells.toml` divides 250 relays among ten gateways. It passed two of five seeds, with up to 0.7% of failed requests and a p99 of up to 1.73 times the ideal.
The three cells with a fiber relay used 40 to 60% of their capacity, while most others had a backlog. No move divides a relay.
Most failures were those of a few heavy users behind symmetric NATs, in cells with 0 to 5 Mbit/s of public relays.

## Options

The share of failed requests, whose limit is 0.1%, and the probe p99 over the ideal, whose limit is 1.5. Both seeds had failed before.

| Variant | Seed 663 | Seed 1102 |
|---|---|---|
| Ten cells | 0.66%; 1.54 | 0.08%; 1.73 |
| No user is behind a symmetric NAT. This bounds what any balance of the public relays could gain | 0.23%; 1.27 | 0.05%; 1.19 |
| A cell with a fiber relay gives away all but three others | 0.09%; 1.39 | 0.11%; 1.21 |
| **Four cells (chosen)** | 0.03%; 1.23 | 0; 1.09 |

The third row would also let one volunteer be nearly all of a cell. With four cells, the new seeds 1111 to 1113 and 1171 to 1173 failed no request, at 1.09 to 1.20 times the ideal.

## The rule

[An earlier attempt](failover-without-lookups.md#not-done-fewer-cells-than-gateways) stopped at two cases that look like a small network: the start of a large one, and a loss of its relays. Two restrictions remove them.

- **Only an unused gateway can be spare.** One with a user or a flow keeps serving, so the rule opens cells and never closes one. It moves no user and needs no hysteresis.
- **A spare cell keeps and takes relays until the network has a user.** The relays of a large network thus arrive as before.

A gateway is spare if four other machines of its region serve, and its own cell would bring their mean under 56 relays. They count by their weights, and an impaired one does not count, so a spare gateway replaces a dead, slow, full or draining one.
It has no constant for users, because few relays can carry only a few.

## What it costs

| Cost | Size |
|---|---|
| All serving machines fail at once | New flows work after 7.1 to 7.9 s (12 seeds), when their relays have registered elsewhere. With relays at the other gateways it takes about 3 s |
| An invitation's three cells | They are up to three quarters of such a network's relays, as in any network of four gateways |
| Source addresses | The users of such a network share four |
| A network that shrinks | It keeps its small cells, until a gateway restarts without its sessions |

Two tests need every gateway to serve. `TestRestartedGatewayReceivesItsShareOfRelays` and `TestRefusedUsersReachAGatewayWithFreeFlows` now have 60 relays per gateway instead of 40 and 32, and the same limits.

## Wrong guesses

- That balancing the public relays would suffice. With them out of the way, the same users failed behind cone NATs.
- That halving a cell's minimum of relays had shown that minimum to be harmless. The bound on a cell's capacity per relay had hidden the surplus, so nothing had moved.
