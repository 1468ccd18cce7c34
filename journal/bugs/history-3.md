# history-3: a link that returned for 0.3 s during an outage reset idle flows

**Found by** the history tester: 7 and 10 of 24 idle flows were reset, 4.3 s after the gap.

**Cause.** One datagram proved for the rest of an outage that the user's link worked, so the gateway took the blame.

**Fix.** Silence is measured from the last datagram, and starts a new link test. After a return of under 1 s, the previous silence continues.
A session also no longer ends as `gateway unreachable` while the gateway's packets arrive.

**Test.** `TestIdleFlowSurvivesBriefReturnsOfTheLink` passes 200 seeds with one return, and 200 with three. With outages from 1 s instead of 4 s, 38 and 93 failed before, and 0 and 17 with the first half of the fix.

**Open.** Returns that are under 2.5 s apart look like heavy loss.

An outage of only the uplink has [its own fix](record-6.md).
