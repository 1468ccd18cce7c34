# A relay window that follows demand

## Problem

At peak load a fifth of the relays' capacity had no waiting session attached, and a download got 4 Mbit/s. One user of 64 idle relays of 1 Mbit/s got 15 Mbit/s.
With ten times the users, every idle one still held ten relays, and a fifth of the requests failed.

Figures are from `lirra-fleet simulate`, seconds 20 to 70, at scale 0.25 (`second-fleet` 0.2), and are means over the named seeds. Seeds 11 to 13 were used for tuning.
Identical designs differ by about 20 ms in the stream p50, 100 ms in the page p99 and 0.2 Mbit/s in the download rate. One user on a slow link can dominate a seed's downloads.

## Result

Seeds 31 to 33. The new build also has early replies and the new placement, which account for most of the gain of the `field` probes.

| Measure | `de06272` | Now | Range of the seeds | Target |
|---|---|---|---|---|
| `peak`: stream p50, ms | 806 | 499 | 472 to 522 | 520 |
| `peak`: page p99, ms | 1,897 | **1,321** | 1,127 to 1,649 | 1,200 |
| `peak`: download, Mbit/s | 4.0 | **6.2** | 2.9 to 8.1 | 8.2 |
| `peak`: probe p99, ms; wire ratio | 803; 1.166 | 800; 1.186 | 795 to 811; 1.182 to 1.189 | No worse; 1.2 |
| `second-fleet`: stream p50, ms | 1,196 | 694 | 657 to 748 | 700 |
| `second-fleet`: wire ratio | 1.306 | 1.339 | | |
| `field`: probe p50; p99, ms | 684; 1,677 | 517; 1,391 | 507 to 527; 1,363 to 1,419 | 520; 1,400 |
| `field`: stream p50, ms | 1,184 | 780 | 726 to 844 | |
| Offers, of the wire bytes | | 0.02% | | 0.5% |

Real processes, on a machine that other work kept fully loaded, so that `lirra-fleet run` marked its runs invalid:

| Measure | `de06272` | Now |
|---|---|---|
| One user of 64 idle relays of 1 Mbit/s | 14.8 Mbit/s | 55.5 and 53.8 |
| `peak`, seed 31: stream p50; page p99, ms | 861; 2,270 | 560; 1,733 |
| The same in virtual time | 835; 2,226 | 522; 1,649 |
| The operator's Gbit/s per core, two pairs of simultaneous runs at scale 0.15 | 0.494; 0.456 | **0.407**; 0.449 |

## Each change alone

| Change | Seeds | `peak`: stream p50; page p99; download; wire ratio | `second-fleet` stream p50 |
|---|---|---|---|
| `de06272` | 11 to 13 | 876; 2,360; 4.3; 1.167 | |
| Offers within a budget of 28, the idle budget, and a plan for all waiting flows | 11 to 13 | 614; 1,321; 6.2; 1.173 | 930 (11, 12) |
| One pool for both kinds of offers, repaid only by data, and a budget up to 60 | 11 to 13 | 609; 1,357; 6.3; 1.175 | 923 (11, 12) |
| The wait for relays measured by unfilled turns | 11 to 13 | 605; 1,301; 6.5; 1.178 | |
| Added: priority up to 1 MB, and idle relays first | 11 to 13 | 569; 1,242; 6.5; 1.177 | |
| Added: repair symbols at the end of long responses | 11 to 13 | 518; 1,246; 6.4; 1.189 | |
| Added: offers after 120 ms instead of 50, and one relay instead of three for a full window | 11 to 13 | 521; 1,215; 6.4; 1.184 | |
| Repair symbols alone | 11, 13 | 660 to 614; download 6.5 to 6.1; wire ratio 1.175 to 1.188 | 898 to 830 (11, 12) |
| Priority, beside those symbols | 11, 13 | 614 to 558; page p99 1,471 to 1,324; download 6.1 to 6.0 | 830 to 784 |
| Idle relays first, beside those symbols | 11, 13 | 614 to 598; download 6.1 to 6.3, which is near the noise | 830 to 778 |

- **One pool.** Offers of fast and of spare relays had separate quotas, samplers and guesses of the sender's NAT class. They now differ only in the rate at which a relay earns offers.
  The sender reports its classes. A busy sender's periodic lookups existed to find new relays, and remain only for traversals. Lookups in a full `peak` run fell to a third even before that.
- **The budget.** At first a session counted as waiting only while its last turn had found room on the user's link. That pacer follows the delivery rate, so it blocks half of the time
  even when the relays are the limit, and the single download stopped at 41 relays and 38 Mbit/s. The session now waits if the relays could not fill its last turn.
  A first version of that rule took a resend of one packet for an unfilled turn, and grew the window of a user on a link of 4 Mbit/s to 35.
- **Repair symbols.** Recovery took 167 ms of a typical segment's 732 on `peak`, and 345 of 1,005 on `second-fleet`. Seven symbols on the last block gained no more than four,
  and four on each of the last two blocks gained 70 ms instead of 41. Near saturation the symbols cost what they gain (`second-fleet`, seed 11: 1,010 to 990 ms), so a session that has waited 0.5 s sends none.
  A receiver must retain one block while symbols may follow. Extending that to a gateway's uploads cost enough memory to evict honest relays in 7 of 200 seeds of `TestBlockedReadersBeyondMemoryLimitBreakNoFlow`, so only senders do it.
- **The plan for all waiting flows** raises 100 parallel responses from 11 to 25 Mbit/s in `TestParallelResponsesUseDistantRelaysToo`.

## What failed

Each row is one or two seeds.

| Variant | Result |
|---|---|
| Plans with the user's share of a busy relay; uniform picks; a lag limit of 150 ms; 24 Mbit/s as the first guess of a user's link; priority by remaining bytes; three times the traversals | Within the noise, or worse on `second-fleet` |
| A budget of at least 32 | Within the noise |
| Faster increases of a relay's rate, because wireless relays are underestimated by 23% | They carried 57% instead of 50%, but the stream p50 rose from 1,010 to 1,840 ms |
| Slower increases; a higher threshold for loss | Within the noise |

## What limits downloads

A fluid model that reassigns all reachable relays instantly, at 93% of their rates and without loss, gives 8.4 Mbit/s on seeds 11 to 13. With unlimited relays the users' links allow 9.9.
Downloads reach 76% of the first figure. Routers and fiber relays are 79 to 95% utilized. Of the remaining capacity, relays behind symmetric NATs are 11% of the cell and 18% utilized,
and the rates of phones and laptops are underestimated by 8%. More speed needs that capacity or smaller headers, not a better assignment.

An offer cannot carry the introduction that would save a round trip: the sender seals its address to the relay's key so that the gateway does not learn it.

## Scenarios

One run each at the scale of its header, on seed 31 unless noted.

| Scenario | Result |
|---|---|
| `heavy-users` | Passes |
| `many-light-users` | No request fails. The probe p99 is 1.65 and 1.62 times the ideal on seeds 31 and 32 (limit 1.5), and the goodput 90% (93%) |
| `short-lived-relays` | The probe p99 is 1.90 times the ideal (1.5). The other criteria hold |
| `flash-crowd`, seeds 31 and 32 | The probe p99 falls from 9.8 and 7.8 s to 7.2 and 6.4 (limit 7), and the lookup criteria now hold |
| `overload` at scale 0.2, seed 21 | Goodput rises from 79.0 to 79.8% of the capacity. 0.21% of the requests fail after the overload, before and after the change (limit 0.1%) |
| `liars-20-percent` | 0.08% of the bytes are swallowed |
| `herding` | No fast relay collapses. The goodput while they are dead is 84%, as before (limit 90%) |
| `user-surge` | **2.5 and 3.3% of the flows break** (seeds 31 and 32), against 16% at `de06272` (seed 31). Refusals take 9 s, and the criteria on goodput, chat and lookups fail too |

In `user-surge`, busy senders at first still grew to 16 relays beside an idle budget of 3, and 4.9 and 4.5% of the flows broke. Growth without offers, and the budget under scarcity, are now 1.6 times the idle budget,
and a saturated cell stops redraws. That removed a third to a half of the broken flows. In `many-light-users` it lowered the probe p99 from 1.84 times the ideal, and the goodput from 92.2%.

## Serving young flows first: not merged

[prototypes/young-flow-share.diff](prototypes/young-flow-share.diff) ranks messages by size while capacity is scarce, and stops refusing while flows below 256 KiB have less than a given share of the load. Seed 21 unless noted.

| Variant | `relays-halved`: failed probes; pages; streams; all after the fault | `overload`: failed streams; all after the overload |
|---|---|---|
| Today's refusals (`relays-halved` on seed 11) | 41%; 67%; 6%; 16% | 1.4%; 0.21% |
| A share of 60% | 0; 4.9%; 25%; 0.99% | **36%; 1.2%** |
| The same with the ranking | 0; 1.4%; 32%; 0.27% | Not measured |
| A share of 55%, a milder ranking and halved rate hints for uploads | 0; 1.3%; 31%; 0.10% | Not measured |
| The ranking, and a pressure that weights each session by its priority (seed 11) | 0; 2.7%; 44%; 0.68% | **50%; 1.6%** |

The two scenarios conflict under any one threshold. Young flows need half of the load in `relays-halved`, where refusing them is wrong. In `overload` they would take all of it, and video survives only if they get less than that half.
The signal that separates the cases is the backlog of young sessions: the weighted pressure stayed below 0.9 in the first and passed 1.5 in the second.
The next attempt should start refusals by that backlog, and then hold the total backlog as today.

A limit of 20% on failed streams in `relays-halved` leaves almost nothing for downloads and uploads. Short flows take 70 of 110 Mbit/s at scale 0.25, and video needs 75, so it falls behind by half a second per second against a timeout of 30 s.
