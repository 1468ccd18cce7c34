# guards-4: a relay that drops part of the time keeps traffic after 15 s

**Found by** the guards tester. With users who echo 3,000 bytes twice per second, relays that lost 33 to 58% of the packets got up to 8 times their allowance. No flow broke.

**Cause.** Any later confirmation moves the lease, so it bounds only total loss. The verdict on partial loss needs four episodes, and such a user supplies too few packets.
In the trace that we read, most of the late large packets were the probes that recheck each loss.

**Failed attempts.** Seeds of 200 that exceed the allowance:

| Change | Drops for 1.5 s of every 3 s | Drops 30% at random |
|---|---|---|
| None | 41 | 140 |
| A streak lasts above a fifth of the packets instead of a third | 41 | 137 |
| That, with three episodes | 39 | 134 |
| That, with probes counted | 32 | 129 |
| The scheduler's loss estimate starts from the path's last 32 packets | 39 | 112 |

The third change also evicted an honest relay in `TestSparseLossOnSlowLinkEvictsNoRelay`. None was kept.

A fifth attempt supplied the missing packets: after a loss, eight small probes per second ran a sequential test against a loss of one fifth.
It lowered the counts from 34 and 138 to 8 and 78, and evicted honest relays in 22 of 200 seeds of that test. A verdict with less regard for shared loss gave 5 and 79, and 32 of 200. Neither was kept.
Telling 30% of loss from 10% with one error in 1,000 takes about 140 packets, and no number suffices near the limit of a fifth.

A sixth attempt, of about 500 lines, compared the path with a reference path: 4 to 40 small probes per second for 5 to 12 s after a loss.
A relay that was evicted for partial loss also had to return 20 echoes before its revalidation.
With six patterns of loss, 1 of 1,200 seeds exceeded the allowance, against 393 of 600 without it. Relays carried 0.2 to 0.8% more bytes.
It was not kept, because it broke flows: `TestEveryAcceptedFlowProgresses` failed in 10 of 400 new seeds instead of none.
All ten had 200 downloads on a link of 64 kbit/s. In the four runs that we traced, trials began on seven or eight paths within 3 s, 5 to 9 s before the first reset.
A trial waited only for the sender's own backlog, so the losses of a full downlink started it, and its echoes added to that load. Another attempt needs a budget that follows the downlink's rate.
It also missed a relay that drops only a part of the large packets, and was late in 3 to 31% of the seeds behind a link with 1% of loss.

A seventh attempt sent no probes and evicted nothing, so that an error would be cheap. Each end kept a CUSUM of the likelihood of 30% loss beyond the other paths', and the scheduler avoided a path above a threshold
([the patch](../prototypes/doubted-paths.diff)). With the control loop, 39 and 143 of 200 seeds fail without it. They fell to 28 and 91 if two close losses trigger it, and to 37 and 70 if one does.
We had guessed that avoidance after one loss would leave only a few seeds. It was not kept: it closes nothing, and one loss would also take a user's fast relay away. We did not trace the remaining seeds.

**Fix.** [The eighth attempt](../partial-droppers.md) ranks such a path last at both ends, and withholds its large probes.

**Tests.** `TestPartialDroppersStayWithinTheAllowance`, `TestOneWayDroppersStayWithinTheAllowanceInThatDirection`.
