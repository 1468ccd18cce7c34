# known-34: three tests passed only on their default seeds (partly fixed)

**Found by** sweeps of seeds. The product was at fault in both cases that we traced.

| Test | Cause | Fix | Failing seeds |
|---|---|---|---|
| `TestGoodputRecoversAfterASuspend` | A packet sent during the suspend shows only part of the clock's step. Paths without a new sample then looked seconds slower, and got no data | The offset comes from the first packet after the step | From 4 of 200 to 0 |
| `TestTransferSurvivesALongerRoute` | Paths that started behind the longer route made its estimate too low, and the rest counted as a queue | A sixteenth of it is tolerated | From 19 of 600 to 7 |
| `TestOverloadDropsDatagramsInsteadOfQueueing` | Not traced | Probably those of known-13 | 0 of 100; earlier 4 of 60 others |

Tolerating an eighth traded low goodput for long queues.

**Tests.** `TestPartlySeenClockStepLeavesPathsComparable` and `TestSmallErrorOfALongFloorIsNoQueue`.
