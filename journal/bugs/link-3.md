# link-3: uploads nearly stop for seconds at round trips of 1.2 to 2 s (open)

**Found by** the link tester. On 2 Mbit/s with a queue of 200 ms, 10 of 12 uploads fell below 5% of the link for 8 s after the round trip rose, and 11 of 12 at `e440373`. No bound was broken.

**Cause.** The upload overflows the queue, and that loss starts a trial of TCP, whose connections begin with one datagram each. A build without trials passed 12 of 12.

**Failed attempt.** [known-40's limit](known-40.md) does not help (12 of 12): it allows 1.2 s, and uses the shortest round trip of the last minute. The scenario passes in virtual time, which has no TCP fallback.

**Further failed attempts**, on real processes with one upload of 50 s on that link. Each figure is the range of three to five runs, in Mbit/s. An undisturbed upload at 600 ms reaches 1.82.

| Change | 600 ms | 1.2 s | Why it was not kept |
|---|---|---|---|
| None | 1.52 to 1.83 | 0.51 to 1.37 | |
| Loss is confirmed only after three round trips, in which the session can slow down | 1.42 to 1.83 | 1.32 to 1.43 | 5 of 6 still started a trial. Behind a real policer at 800 ms, 2 of 3 downloads stayed on UDP, against none |
| A trial's connections start with the backlog that UDP's rate allows | 1.57 to 1.69 | 0.74 to 1.34 | At 1.2 s the upload still nearly stops. A larger first flight risks the resets of [core-1](core-1.md) |
| Data follows the Attach over TCP at once, since the relay drops a round trip of UDP datagrams after it | 0.97 to 1.82 | 0.34 to 0.64 | No gain |
| The last two, and bytes in flight no longer count as lost | 1.34 to 1.82 | 0.64 to 1.46 | TCP still won 5 of 9 trials falsely |

A trial measures UDP during the session's overshoot, when the receipts confirm only 24 to 52% of the bytes at 1.2 s. TCP can then win at half of the link's rate.

**Test.** `TestLossAtARoundTripAboveASecondStartsNoTrial`, marked as expected to fail.
