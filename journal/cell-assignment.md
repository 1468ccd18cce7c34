# One owner for cell placement

## Problem

Users moved by five rules and relays by four, and five functions decided differently whether a cell had room. A review of `327d0ea` reproduced the results in virtual time with 40 gateways:

| Case | Result | Cause |
|---|---|---|
| Half of the gateways die | 63 of 594 users waited over 10 s, up to 100 s; new senders up to 290 s | Senders tried gateways in turn, with doubling timeouts |
| The same without directories | 36 of 993 relays had no gateway after 300 s | Relays did the same, and reported only eight failures |
| A gateway restarts | 949 relays instead of 333, with 120 gateways | Each donor had its own budget |
| Three of four are full | 29 of 42 users had no service for 300 s | Summaries lacked the flow limit, and a redirect started a hold-down |
| A gateway loses its directories | 60 relays fell to 17, and its users stayed | |
| One address registers 256 idle relays | The cell's 993 others fell to 493 | They counted as capacity |

[prototypes/placement.diff](prototypes/placement.diff) has three small patches for `327d0ea`: lookups that name the live gateways (all users within 5 s), a deficit divided among the donors (308 relays),
and a better order of failures (3 relays left). We kept the last two ideas. The first leaves ranking in the sender, so any user can still list every cell, and regions and a standby would have added rules to it.

## Design

[docs/placement.md](../docs/placement.md) describes it. The options behind its main choices:

| Question | Chosen | Rejected, without a run |
|---|---|---|
| Who names the target of a redirect? | Nobody: the sender asks a directory | The gateway. Two owners with different views caused the wrong user counts and the hold-down |
| Who starts a return? | The gateway, with the sender's order of regions | A lease in the assignment. With half of the gateways down, 75,000 users would ask every 45 s, three times the steady budget |
| What does a sender measure? | Public relays, plus their round trip to the gateway | One directory per region, which needs one there, with a region name. It remains the fallback |
| Who finds dead gateways without a directory? | Gateways, with Hellos | Relays, with a longer list of failures. Each believed claim lets a hostile relay skip a cell |
| What is prepared for a failover? | 20 public candidates | Also a session. It saves one round trip of six, but doubles the sessions and handshakes, and the target holds without it |

## Results

Virtual time, seeds 7101 to 7105 (relay tests: 102 to 106). The users are light, and a cell has 10 to 65 relays. The commands are in the docs.

| Case | 40 gateways | 120 gateways | Target |
|---|---|---|---|
| Half die: all users have service | 2.8 s | 2.8 s | 10 s |
| A sender starts at that moment; 28 s later | 3.4 s; 0.4 s | 3.4 s; 0.4 s | 5 s |
| All relays are registered, with or without a directory | 7.1 to 7.7 s | 7.7 to 8.3 s | 30 s |
| Most relays in a restarted cell, of a mean of 50 | 52 | 49 | 62 |
| Three quarters are full: all users have service | 3.1 to 4.1 s | 4.1 to 6.1 s | 10 s |

A later run of seeds 7311 to 7315 repeated these figures, except that one of 1,800 refused users waited over 10 s. We doubled the rate at which cells shed beside little spare headroom.
That seed then took 5.1 s, and seeds 7401 to 7405 took 3.1 to 4.1 s.

With 12 cells of 333 relays, of which one in 80 is fast, a restarted cell had 0.90 to 1.14 of the mean configured rate after 60 s. That is the true rate and not the gateway's estimate, and it was not run with 40 cells.

`gateway-failover.toml` at scale 0.6 with four gateways, for the probes of the dead cell's users in the next 10 s:

| Variant | Failed probes of all cells | p99 (s) |
|---|---|---|
| `327d0ea`, seed 1 | 4.5% | Infinite |
| Seeds 7101 to 7105 | 0 | 1.90 to 2.27 |
| The same without directories | **One**, in seed 7104 | 1.89 to 2.29 |
| After the fix below, seeds 7201 to 7205 | 0 | 1.70 to 2.20 |
| The same without directories | 0 | 1.65 to 2.36 |
| Seed 7101 (2.20 s) without moving unanswered opens | 4.6% | Infinite |
| Seed 7101 without the standby | 0 | 2.66 |
| Without directories after 15 minutes, three gateways, scale 0.36 | 0 | **2.61** |

The last run also shows the cost of renewing standbys: 0.0023 lookups per user and second before the first renewals, 0.0035 during them, and 0.0027 overall, against a budget of 0.0033.
All its users started together, and its cells are small, which raises the base rate. Another seed, after the fix below, had a p99 of 2.03 s, and 0.0030, 0.0040 and 0.0033 lookups.

With 40 gateways and no directory, relays took 23.8 s without Hellos to several gateways, and over 30 s without Hellos between gateways. With both they take 7.7 s.

On `field.toml` at scale 1, 99.6 to 99.9% of the users were in their nearest region 10 s after their start. A start costs two lookups there, and about 16 more NAT mappings behind a symmetric NAT.

## Wrong guesses

- **A headroom that rose by at most 1 in two minutes.** The backlog after a 5 s pause reached zero headroom for a moment, and the users who had left stayed away for a minute. A mean over 40 s ignores such a peak.
  Together with the next fix, the balance in `gateway-paused.toml` rose from 0.79 to 0.96.
- **Returns seemed limited by their budget.** In fact the sender still listed its old gateway as failed, so the first redirect changed nothing. The balance in `gateway-killed.toml` rose from 0.70 to 0.90.
- **An overloaded gateway only shed users.** A refill takes its relays, so it was overloaded exactly when its displaced users should return. The balance was 0.36.
- **A refill ran to its end whatever the donors' state.** They keep the streams of the users who return. With a pause while the target has much more headroom, the balance in `half-gateways-killed.toml` rose from 0.32 to 0.86.
  The same commit ignores an impairment that most gateways share, which we did not separate.
- **Eight standby candidates seemed enough after a minute.** In seed 7104 two users of the most loaded standby got no path through theirs, and the other twelve had been discarded. The window now tries all of them until one delivers.
- **A constant probability of return** left 3 of 646 users away after a minute.
- **Measuring regions before connecting** missed the 12 s limit at a round trip of 2.5 s. The sender now connects to the first assignment meanwhile, and discards it if another region is nearer.
- **A failover at every outage.** With 100 senders starting behind one shared queue, the standbys' attaches and five rounds of landmark requests kept the queue at 5 s, and the start did not end in 60 s.
  Three rounds, and a delay above a round trip of 1.67 s, restored it: 12 to 55 s with two regions, and 32 s with one, as before.
- **An idle failover spread over 6 s at any round trip** gave a p99 of 5.1 s in `long-rtt-failover`. With a spread that leaves time for the round trips it is 2.5 s, beside 2.4 s for plain TCP.
- **Counting eight unproven relays per prefix** left the displaced cell with 561 of 993 relays, because all their capacity still counted, and with 218 of 250 when eight capacities counted. With one it keeps 231.

## The return of a region

On real machines in three sites, 5,623 of 5,625 users started in their nearest region, and no displaced probe failed from 10 s after a region's loss. But 2.0% of requests failed in the minute after its return, nearly all
at the users of the donor regions. We blamed the refill, because the donors keep the streams of the users who return. The same scenario in virtual time at scale 0.4, with the failed requests of the next 70 s:

| Variant | Seed 1 | Seed 2 | Seed 7401 | Seed 7402 |
|---|---|---|---|---|
| Before | 0.86% | 0.46% | 0.05% | 0.30% |
| A donor pauses while it has less capacity per user and load than the target | 0.34% | 1.18% | | |
| A donor also pauses above 70% utilization | 0.18% | 1.12% | | |
| Only an impaired gateway sheds idle users (chosen) | 0.10% | 0.10% | 0 | **0.21%** |

The variants also delay distant relays by 15 s, and have the higher shedding rate. A cell that was short of relays had shed hundreds of idle users, which relieved nothing, lowered its demand for relays and overloaded the next cell.
We chose on seeds 1 and 2. The gain on the other two is smaller, and the limit of 0.1% is still missed.

## Ten times launch

| Limit from [launch-size.md](launch-size.md) | Now |
|---|---|
| A slow gateway is given more relays | It has no headroom and gets no refill. It still keeps its long flows |
| Every replica receives every table twice a second | With 1,200 gateways, every ninth push has the relays |
| Balancing had not run on summaries that are 10 s old | With 1,200 gateways and 36,000 relays on the production feed, a restarted cell got 30 relays for a mean of 30. After half died, all relays registered in 7.7 s, or 20 s without a directory |
| Lookups after a gateway's death | Still one per user, but after the failover and not before it |
| Ranking for redirects took 29 to 43 ms per tick, under a mutex | 12 ns for a user at home at any size. A displaced user costs 27 µs with 1,200 gateways, on a busy machine |

## Cost

A lookup on a reused connection takes 93 µs instead of 73 to 81 with 400 gateways, because it ranks the cells and draws a second sample. On new connections, which senders use, the 424 µs are within the
earlier range. The p99 missed its 10 ms in that one run (11 and 12 ms, against medians of 4.6 and 8.6 ms before). Ranking 1,200 cells takes about 10 µs, and rejecting cells without a division gained nothing.

The code grew. The sender's `routing.go` had 195 lines, and the four files that replace it have 490, plus 165 for regions. Ranking, rotation and the hold-down are gone, but the
standby, moved opens and lookups without a gateway are new. We tried to delete two more rules. Without polling a small cell for a dead gateway's relays, the window stayed short after a failover.
Without waiting for a sign of the local link, a sender with a round trip of 2.5 s made needless lookups.

## A lost region, again

Virtual time does not reproduce the failures of the run at scale 10: `region-lost-ipv4.toml` passes at scale 0.5 with six gateways. Traces of the cells show two imbalances that may explain them.
The runs below shorten that scenario, with one seed each. Their drain of 10 s fails long polls, which we first mistook for a reproduction, so only the pressures count. Refusals start at 1.

**After the loss,** relays spread evenly, but users went to the cells with headroom. With 12 gateways at scale 1, the five nearest cells had 254 to 670 users.
A failover's lookup now ignores headroom (`0ffd9f1`), which gives 438 to 566. The highest pressure among them was 0.75 in both runs, because two were overloaded before.

**After the return,** the donors give back all relays and keep the streams.

| Donor's rule | 12 gateways, scale 1: donors' mean; returned cells' mean, about 50 s later | 3 gateways, scale 0.7: main donor; returned cell, 30 to 60 s later |
|---|---|---|
| Pause while the target's headroom leads by 0.5 | 0.60; 0.33 | 0.33 to 0.50; 0.11 to 0.19 |
| Pause without headroom, while the target has some and is less utilized (`0ffd9f1`) | 0.71; 0.15 | Not run |
| The same from half of the target's share on, whatever its headroom, and refilled cells give nothing ([refill-by-load.diff](prototypes/refill-by-load.diff)) | 0.35; 0.49 | 0.06 to 0.26; 0.13 to 0.26 |

The merged rule gains nothing: returning users overshoot, the target loses its headroom, and the donors resume. With the prototype, timeouts fell from 17 to 3 in the large cells, but were 166 against 148 in the small ones.
It passes the registry's tests and `gateway-killed.toml` (balance 0.87). It has not run the whole test suite or `half-gateways-killed.toml`.
