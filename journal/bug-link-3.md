# link-3: uploads nearly stop for seconds at round trips of 1.2 to 2 s (open)

**Found by** the link tester. On 2 Mbit/s with a queue of 200 ms, 10 of 12 uploads fell below 5% of the link for 8 s after the round trip rose, and 11 of 12 at `e440373`. No bound was broken.

**Cause.** The upload overflows the queue, and that loss starts a trial of TCP, whose connections begin with one datagram each. A build without trials passed 12 of 12.

**Failed attempt.** [known-40's limit](bug-known-40.md) does not help (12 of 12): it allows 1.2 s, and uses the shortest round trip of the last minute. The scenario passes in virtual time, which has no TCP fallback.

**Test.** `TestLossAtARoundTripAboveASecondStartsNoTrial`, marked as expected to fail.
