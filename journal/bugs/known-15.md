# known-15: transfers stayed far below the link's rate (partly fixed)

**Found by** sweeps of seeds. We first guessed, wrongly, that progress rounds blocked all other data.

| Cause | Fix | Test |
|---|---|---|
| Without pooled state, a delayed acknowledgment released a burst, whose queue kept reducing the path's window | Such a path is paced at a long round trip | `TestUnpooledDownloadFillsItsRelaysAtALongRoundTrip`: from about 70 to 500 kB/s |
| A fast relay that joined slow ones subtracted their queue from its base delay, and kept a window of two packets | A path that starts at the base round trip is not calibrated | `TestFastPathThatJoinsCongestedRelaysKeepsItsBaseDelay` |
| At a few packets per second the pacer lost more than the probe's gain of 8% | The gain rises while a probe finds no queue | `TestProbeOfAFewPacketsPerSecondRaisesTheBandwidth` |
| The repair of a loss takes two round trips. At 3 s that made a flow urgent, which withheld all data | No data is withheld above a base round trip of 2.1 s | `TestUrgentRoundsWithholdDataOnlyAtAShortRoundTrip` |
| Windows stayed at a few packets, probably because their own bursts exceeded the delay target of 35 ms | The target is at least a twentieth of the base round trip | `TestDelayOfABurstShrinksTheWindowOnlyAtAShortRoundTrip` |

With the first three fixes, `TestBackloggedSymmetricUserTraversesBelowTheRateThreshold` fails none of 600 seeds instead of 18. The two field tests time out in 1 of 4,000 new seeds instead of 5.

With the last two and those of bug-known-14.md, none of 2,000 new seeds with 3 s and four dying relays times out, instead of 9.
`TestFieldConditionsWithFailingRelays` itself shows no gain: 4 of 6,000 seeds instead of 3 (81000532, 81004457, 81005291, 81005593).

**Cost.** At 3 s a window tolerates a queue of 150 ms at its relay. The effect on the relay's owner was not measured.

**Open.** At a round trip near 3 s, a fast link with a changing delay still fills too slowly.
