# collapse-3: ten seconds of delay excluded honest relays for a minute

**Found by** the collapse tester. After a delay of 1.2 s each way on the links of a cell's four fast relays, the gateway excluded them for 60 s, and two thirds of the requests failed.

**Cause.** Late probes count as lost while other paths deliver. The gateway excused a relay's silence, but not a delay that its heartbeats showed.

**Fix.** While heartbeats and their replies together are over 480 ms late, failure reports do not count. A blackhole could imitate that, so the relay has 2% of its weight until 4 s after the delay.
The doubling of exclusions now also starts again after 32 minutes without one.

**Remaining.** A sender cannot tell such a relay from a blackhole within 3 s, and still evicts it from its own window. `TestKnownBugs` has that case under known-29.

**Test.** `TestDelayExcludesNoHonestRelay` failed 7 of 7 seeds before, and none after.

## The excuse had no limit

A review of the threat model showed that a blackhole with late heartbeats could never be excluded, and could regain its weight between two delays.
Now three delays in a row, and then one per minute, excuse a relay for 30 s each. A delay without a failure report is free.
A plain budget would have brought back the minute of exclusion after a longer honest delay, so an exclusion that begins in an excused delay ends 4 s after it.

**Cost.** An honest relay whose delay makes paths fail for over 30 s is excluded for the rest of that delay.

**Tests.** `TestExclusionForALongDelayEndsWithTheDelay` and `TestRepeatedDelaysStopExcusingARelay` fail without the limit.
