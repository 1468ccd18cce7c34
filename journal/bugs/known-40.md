# known-40: false TCP trials reset flows at a long round trip

- **Found by** a measurement of [the fallback on slow links](../fallback-on-slow-links.md). Random loss at a round trip of 2.5 s started a trial.
- **Cause.** Moving an attachment takes three round trips, which used up the trial and the stall bound.
- **Fix.** No trial starts if five round trips exceed its 8 s. On real processes with 15% loss, 36 of 48 flows were reset before and none after, in one run each.
- **Test.** `TestLossAtALongRoundTripStartsNoTrial`.
- **Cost, still open.** Above a round trip of 1.6 s, a sender stays behind a UDP policer (`TestPolicerAtALongRoundTripStartsATrial`).
