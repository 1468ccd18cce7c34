# fork-6: under `--user-rate`, large UDP replies stalled their user's streams

**Found by** the fork tester, in the fix of egress-7: at 1 Mbit/s, echoes of 30 kB gave 100 downloads gaps of 10.6 s.

**Cause.** A turn was extended to a whole datagram, and the excess over the limiter's allowance was forgotten. One datagram then alternated with 20 ms of the streams.

**Fix.** The limiter also waits for as long as each other limiter needs for that excess.

**Test.** `TestLargeDatagramLeavesEqualTimeToStreams`.
