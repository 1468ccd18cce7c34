# Placing relays in cells

## Problem

Three requirements conflict. A relay must not choose its cell, or colluders gather in one. Cells must follow demand, and a
restarted gateway must refill. A local network of 8 relays on one IP address must give every gateway relays at once, before
any summary has passed through a directory (0.5 to 1 s).

All figures are from `go test -v ./internal/gateway/registry` in virtual time, with one mechanism changed at a time. Apart from the lab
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

## Users who never stopped moving

The remaining sections use the fleet simulator with real traffic, one run with seed 1 each. [gateway-faults.md](gateway-faults.md) has the faults.

The launch-size run made 436,128 handshakes for 150,000 users, and the gateways' user count grew to 183,000. Our guess was that
users bounced between a busy cell and a spare one. Counting lookups by cause showed a loop instead. A sender marked a session as redirected until it
ended, and idle flows kept it open. The new cell sent the user home, the sender rejected that marked session and took the next gateway, which sent it home again.

| Three cells, 900 relays, half rate, `e015ba1` | Users asked to leave a busy cell | Moves |
|---|---|---|
| Seconds 0 to 90 | 63 | 79 |
| Seconds 90 to 210 | 0 | 1,017 |

Changes:

- A redirect is one event for the session that gets new flows, not a state. A failed move is abandoned.
- A user who left a busy cell ignores redirects for 5 minutes. The new cell cannot know why a user came, so the sender enforces it.
- Only users who opened a flow in the last 5 s are asked to leave. A stream cannot move. This rule, and the scaling by the number of spare cells, were not measured alone.
- A session that has opened no flow since its redirect does not count as a user. It still exists: each displaced user with a persistent flow keeps a second session.

Three cells with 960 relays at the full rate then had 3,600 handshakes for 3,600 users in 380 s, and 0.0017 to 0.0019 lookups per user and second. The
run above had 0.0052. The two differ in rate, and no cell of the later one became busy.

Rejected without a run: a smaller window for an old session. Its keepalive every 2 s is needed for the stall promise, and a batch of candidates
expires by churn whatever the window's size.

A budget of one refresh per 120 s for a busy sender gained nothing there (789 against 786 refreshes in 160 s). It stays as a bound for
slow cells, where every busy sender refreshed each 35 to 45 s.

## Load as demand

Streams stay in the old cell, so a refilled cell with all its users has half the utilization of the others. Arriving relays now follow the mean of
the shares of users and of load. With equal users and loads of 50, 18, 18 and 18 Mbit/s, the cell model ends with 50, 33, 33 and 34 relays instead of 37, 35, 39 and 39.
A gain in latency was not measured.

## How many users return

The least used relays are also the slowest: a refilled cell had 219 relays with 159 Mbit/s, beside 256 to 285 with 326 to 414. Four cells, 1,000 relays, 30 s after a restart:

| Option | Users, of 948 | Its utilization | Highest backlog / saturation | Probe p99 / ideal |
|---|---|---|---|---|
| Users return by capacity share | 664 | 0.54 | 0.09 | 1.20 |
| Random relays move | 903 | 0.55 | 0.37 | 1.22 |
| By relay share while the load is low | 948 | 0.75 | 0.11 | 1.23 |
| By the mean of both while the load is low (chosen) | 852 | 0.72 | 0.09 | 1.19 |

The differences in p99 are too small to rank the options. Random moves take capacity from the cells that keep the streams.

Users now wait until the cell has half its share, and at most 8% of a cell return per second. That first failed the restart test with 124 of 150
relays. We blamed the time constant, wrongly: displaced users count as demand in both cells, so the refill ended early. The 90% threshold now lasts 10 s longer, and recovery takes 27.7 s.

## A slow gateway

A gateway without enough CPU time or bandwidth looked like a cell that lacks relays. It shed only a few busy users, and its falling capacity estimates attracted relays.

Four cells at scale 1.3, seed 1, seconds 20 to 120. From second 31 a temporary edit of the simulator slows one gateway, which needs about 270 Mbit/s:
either its outgoing link is limited, with a queue of 60 ms, or it pauses for 120 ms on average after every 60 ms. Each entry has the fleet's failed requests and probe p99 / ideal.

| Mechanisms | Link of 190 Mbit/s | Link of 120 Mbit/s | Pauses |
|---|---|---|---|
| Before (`8ef0ecc`) | 0.13%, 2.46 | 1.33%, 11.6 | 0.03%, 2.08 |
| A refused open is retried in another cell | No refusals to retry | 0.71%, 3.86 | No refusals to retry |
| Also: an impaired gateway sheds all busy users and attracts no relays | 0.01%, 2.05 | Not run | 0.02%, 1.97 |
| Also: it sheds 5% of the other users per second (chosen) | 0.005%, 1.55 | 0.15%, 2.34 | 0.01%, 1.62 |

Moving only busy users took 70 s to end the backlog, because much of the new traffic comes from users who are rarely busy. With the chosen rule the p99 from 30 to 60 s after the onset is
1.14, 1.63 and 1.23, against 2.75, infinite and 2.12 before. Peak directory requests rise from 0.013 or 0.014 per user and second to between 0.020 and 0.024.
At 120 Mbit/s the slow cell has 256 relays after 85 s instead of 317. The rule for relays was not measured alone.

Utilization cannot identify such a gateway: it was 0.55 to 0.76, and 0.74 in a healthy cell without fast relays. The estimate of shared delay stayed near zero in both models.
The cell's congestion control and the lateness of the gateway's own timer each recognize one model, within 4 and 10 s.

Limits: open flows cannot move, and at 120 Mbit/s they alone fill the link. A congested link that delays packets without dropping any sets neither signal.
A gateway that is slow only under load gets its users back after their 5 minutes; no run was long enough to show that cycle.

With the change, `overload.toml` (scale 0.6, two gateways) kept its goodput of 543 Mbit/s. `gateway-killed`, `gateway-paused`, `gateway-starved` and `cell-reconnect` at scales 0.6 to 0.8 kept their shares of failed requests.

The retry, which `9729e14` has, was then removed. It cannot connect twice, but the design's invariant that a transmitted open never moves to another session has no exception for refusals.
A refusal still redirects the user's later opens. The figures at 120 Mbit/s include the retry and were not measured without it.
