# known-13, known-14, known-15: resets and slow transfers on slow or slowing links (open)

**Found by** sweeps of seeds, and for known-13 also by the history tester on real processes.

## A twentyfold rate drop resets flows

Traces showed three causes: a session takes its own queue for other traffic, full-size probes lengthen that queue, and a false recovery probe paces at twenty times the link's rate.

We tried (a) a cap on the bytes in flight at 2 s of the delivery rate, (b) small probes while a large packet may still be queued, and (c) a recovery probe of at most four times the bandwidth.
Of 800 seeds, 18 failed without a change, 17 with (b), 7 with (a) and (b), 10 with (a) and (c), and 4 with all three. We then compared all three, with (b) only under congestion:

| Test | Before | After |
|---|---|---|
| `TestRateDropBehindDeepQueuesBreaksNoFlow`, 1,000 further seeds | 13 fail | 4 |
| The two field tests, 2,500 seeds each | 2 resets, 8 timeouts | 6 and 14 |
| Real processes, flows reset of 48, three runs | 4, 8, 0 | 4, 16, 0 |
| `TestRateGrid`, varying rate, 10th percentile of the goodput | 0.64 | 0.37 |

The change trades one kind of reset for another and gains nothing on real processes, so it was not kept.

## Resets on slow links

We tried, together, acknowledgments with all ranges under congestion, a confirmed segment as the announcement of its message, and some data beside urgent progress rounds.
The same 5,000 field runs had 15 and 12 failures in two variants, against 10.

## Transfers that do not finish

We had guessed that progress rounds block all other data. The two seeds that we traced to their end show otherwise. One moves about 170 kB/s at a round trip of 2.8 s, far below its link's rate.
In the other, the estimate of the user's link stays near 80 kB/s after faster relays have joined. No fix was tried.

**Tests.** `knownBugSeeds` lists the seeds of all three.
