# known-15: transfers stayed far below the link's rate (partly fixed)

**Found by** sweeps of seeds. We first guessed, wrongly, that progress rounds blocked all other data.

| Cause | Fix | Test |
|---|---|---|
| Without pooled state, a delayed acknowledgment released a burst, whose queue kept reducing the path's window | Such a path is paced at a long round trip | `TestUnpooledDownloadFillsItsRelaysAtALongRoundTrip`: from about 70 to 500 kB/s |
| A fast relay that joined slow ones subtracted their queue from its base delay, and kept a window of two packets | A path that starts at the base round trip is not calibrated | `TestFastPathThatJoinsCongestedRelaysKeepsItsBaseDelay` |
| At a few packets per second the pacer lost more than the probe's gain of 8% | The gain rises while a probe finds no queue | `TestProbeOfAFewPacketsPerSecondRaisesTheBandwidth` |

`TestBackloggedSymmetricUserTraversesBelowTheRateThreshold` fails none of 600 seeds instead of 18. The two field tests time out in 1 of 4,000 new seeds instead of 5.

**Open.** At a round trip near 3 s, a fast link with a changing delay still fills too slowly.
