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
