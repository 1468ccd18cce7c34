# known-14: resets on slow or lossy links (rarer, still open)

**Found by** sweeps of the field tests' seeds.

**Cause.** Loss made every path suspect, and the progress rounds then stopped. At a round trip of 3 s, few rounds fit into a stall, and some took relays that had died.

**Fix.** A small round may take any validated path with a lease. Rounds of one packet are twice as frequent under heavy loss, and all avoid a path that others have overtaken.

| Runs with a reset | Before | After |
|---|---|---|
| `TestHeavyLossAtALongRoundTripBreaksNoFlow` (35% loss, 2.5 s), 200 seeds | 51 | 6 |
| `TestFieldConditionsBreakNoFlow`, 2,000 seeds from 50000000 | 1 | 0 |
| `TestFieldConditionsWithFailingRelays`, the same seeds | 1 | 5 |

Those figures precede the rule for overtaken paths. All five resets had three or four dying relays at 3 s. With that round trip forced, the rule lowers 20 resets in 2,000 seeds to 10.

**Failed attempts.** Doubling rounds of any length sustained the loss, and failed 4 of 1,200 seeds of `TestEveryAcceptedFlowProgresses` instead of none.
At 64 kbit/s nothing was gained by acknowledgments with all ranges, unpadded requests, more probes, or withholding data under any heavy loss.
Nor did it help to count a confirmed segment as its message's announcement, or to send some data beside urgent rounds.

**Tests.** That test, and the two `TestProgressRounds` tests in `transport/slow_link_test.go`.

## Dying relays at a long round trip

The rise above is within chance: of 8,000 seeds from 80000000, `e440373` resets a flow in 11 and `e5d38c9` in 13.

| Cause | Fix | Test |
|---|---|---|
| After an overflow of the user's link, only a dead relay's path had no recorded loss, so it got every round | Rounds rotate without regard to loss | `TestProgressRoundsUsePathsWithRecordedLosses` |
| A request and its report needed two live relays | A report returns on its request's path, if that is active | `TestProgressReportReturnsOnTheActivePathOfItsRequest` |
| At 3 s the budget allows one probe in 4 s, and dead relays took them. A live path with one lost packet then lost its lease | Above a base round trip of 0.7 s, that path stays active and is probed outside the budget | `TestLargeLossAtALongRoundTripIsProbedWithoutBudget` |

The counts include the last two fixes of bug-known-15.md. The first two rows use seeds that selected no fix.

| Runs with a reset | Before | After |
|---|---|---|
| `TestFieldConditionsWithFailingRelays`, 6,000 seeds from 81000000 | 8 | 5 |
| That scenario with 3 s, queues of 150 ms and four deaths forced, 2,000 seeds | 40 | 10 |
| `TestRateDropBehindDeepQueuesBreaksNoFlow`, 2,000 seeds from 80000000 | 0 | 0 |

The first row alone proves nothing. Its remaining seeds are 81000511, 81001416, 81003018, 81003367 and 81003476.

A second measurement used seeds from 93000000, after the code was final.

| Runs with a reset, and with a timeout | Seeds | Before | After |
|---|---|---|---|
| 3 s, queues of 150 ms and four deaths forced | 1,500 | 23, 18 | 7, 5 |
| `TestFieldConditionsWithFailingRelays` | 2,000 | 3, 5 | 1, 3 |
| `TestFieldConditionsBreakNoFlow` | 5,000 | 0, 1 | 1, 1 (93001496 at 64 kbit/s and 3 s; 93004795) |
| The `TestRateDrop` tests | 300 each | 2, 0 | 0, 0 |

Only the first row differs by more than chance. The `TestRandomFaults` tests (1,000 seeds each) and the `TestDegradedGateway` tests (300 each) passed before and after.

**Cost.** Above 0.7 s, a path that has lost a large packet can carry data until its lease is no longer fresh, instead of for 5 s.

**Failed attempts.** No clear gain came from cheaper probes, copies of requests, more frequent rounds, or earlier or spaced rechecks.
With the first fix, excusing an overtaken path on which packets still arrive raised 5 resets to 9.

**Open.** A link of 64 kbit/s beside TCP can lose two full-size probes in a row, which ends a lease. Unanswered opens and the watermark's timer cause other resets.

With 35% loss in each direction at 2.5 s, `TestHeavyLossAtALongRoundTripBreaksNoFlow` fails 26 of 1,000 seeds from 91000000, and failed 29 at `d06a76b`.
Only 42% of the round trips then succeed, and three fit into the stall limit. Two of these seeds are expected failures.
