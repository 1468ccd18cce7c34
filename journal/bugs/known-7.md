# known-7: a burst of loss hid the return of the user's link

**Found by** a sweep of seeds: 12000846 of `TestDegradedGatewayWithLocalOutages` stalled for over 10 s without a reset.

**Cause.** The timer of unreported pushes allows 1 s to notice the link's return. But the link test ended once the link counted as down, and one burst took all five answers to the remaining requests.

**Fix.** The link test continues while the session has flows. A longer burst can still hide the return.

**Cost.** 13 small datagrams per second into a dead link, for at most 63 s.

**Test.** `TestLossBurstDoesNotHideTheReturnOfTheLink` failed 158 of 200 seeds before, and none after. The four degraded gateway tests pass 1,000 new seeds each.

**Open.** While a burst drops every answer, the sender receives the same as during the outage, in which it must keep the flow. More requests would only shorten a burst that is measured in packets. `TestKnownBugs` has a burst of 40.
