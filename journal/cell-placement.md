# Placing relays in cells

## Problem

Three requirements conflict. A relay must not choose its cell, or colluders gather in one. Cells must follow demand, and a
restarted gateway must refill. A local network of 8 relays on one IP address must give every gateway relays at once, before
any summary has passed through a directory (0.5 to 1 s).

All figures are from `go test -v ./internal/cell` in virtual time, with one mechanism changed at a time. Apart from the lab
cases each is one seed. Users are a model (failover in rendezvous order, one redirect query in 5 s) and carry no traffic.

## Enforcement

- Every gateway recomputes the placement and redirects on a mismatch. Rejected without a run: summaries differ between
  gateways, and a symmetric NAT shows each of them another port, so relays would circle.
- Chosen: the first gateway decides and signs a ticket. A relay needs at most two handshakes, and the ticket from an
  acceptance returns it to the same cell after a gateway restart, with its attachments.
- The hash input is the prefix. With the whole address, the owner of a /24 has about 6 addresses for each of 40 cells, and
  the owner of a /48 has any cell.

The first test of this failed: eight relays of one prefix reached three cells instead of two. The fleet in that test was
empty, so balancing diverted them. The limit is real: while a cell is short of relays, a prefix can obtain a ticket for it.

## Small labs

30 cases of 2 to 4 gateways and 8 to 32 relays:

| Option | Cases whose cells differ by more than 1 | Worst | Cases with later moves |
|---|---|---|---|
| Weighted hashing of address and port | 18 | 6, 4, 1, 2 | 6 |
| Each gateway picks the smallest cell by its own count | 11 | 7, 5, 11, 9 | 2 |
| One gateway per prefix picks the smallest cell (chosen) | 0 | | 0 |

The coordinator costs a third handshake, and a relay could time its arrival to choose a cell. It is therefore used only with `SeparateAddresses`.

## Following demand with churn

150 relays, replaced twice over, with 1,800, 1,000, 1,000 and 1,000 users. The target for the first cell is 50.

| Exponent of the weight | Relays per cell | Registered relays moved |
|---|---|---|
| 0 (hashing only) | 45, 32, 35, 38 | 24 |
| 2 | 41, 35, 34, 40 | 0 |
| 6 (chosen) | 48, 33, 33, 36 | 0 |

The weight is a proportional controller, so a low gain leaves an error. With hashing only, the cell fell below half its share and migration repaired it.
A high gain on stale summaries could send a whole cold start to one cell, so diversions have a token bucket. The cold start of 600 relays gave 144, 138, 151 and 167, and no move.

## A restarted gateway

A cell without relays has no users, so its capacity per user says nothing. Its demand is taken as at least the fleet's mean.
Relays stop moving at 90% of the share. When users were allowed to return only up to the cell's share of capacity, some were still
away after 60 s: each side waited for the other. With an overcommit of 1.25 all are back after 22.7 s, with 135 moves for 135 relays.

Two rules come from reasoning and are not measured. Moving strictly the least used relays would give the new cell the
symmetric ones, so the NAT classes are interleaved. Excluded relays stay, because a move would erase the evidence against them.

## Drain

A rolling restart of two gateways first kept 4 of 6 relays instead of 3. The initial count included two registrations whose relays
had returned to the restarted gateway in the middle of their move. The count now covers listed relays only.

With 80 relays on four gateways, the last one to restart ended with 12 of its 20: a fast restart keeps some relays, which put it just above the
50% threshold. A cell that has just finished a drain now uses the 90% threshold.
