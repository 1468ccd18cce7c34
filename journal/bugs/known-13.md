# known-13: a twentyfold rate drop reset flows (much rarer, still open)

**Found by** sweeps of seeds, and by the history tester on real processes.

The bytes in flight at the drop occupy the link for 4 to 6 s, which a flow survives. The session then lengthened that queue.

| Cause | Fix |
|---|---|
| Every suspect path sent full-size probes | They are small while a full flight may be queued |
| The in-flight limit fell only with a sample, which waits in the other direction's queue | The age of the newest confirmed packet counts too |
| Each path of one acknowledgment raised the base round trip by a quarter | A quarter per sample |
| The pacer's old backlog counted as a burst, which started recovery probes at twenty times the link's rate | Only bytes sent together count, and a probe queues at most 2 s plus two round trips |
| A draining queue passed for a step of the clock, which put the queue into all base delays | A step must exceed the path's shortest round trip |
| The session competed with its own queue, at half of a guessed capacity | The link must have delivered more, and a competing session holds at most 3.6 s of its delivery |

| Measurement | Before | After |
|---|---|---|
| `TestRateDropBehindDeepQueuesBreaksNoFlow`, 2,000 seeds from 50000000 | 42 fail | 2 |
| Real processes, 2 Mbit/s with a queue of 1 s, one run | 65 of 240 flows reset | 0 |
| The history tester's script, three runs | 0 of 48 | 0, with the first five changes |

**Cost.** With tenfold changes of the rate, the 10th percentile of `TestRateGrid`'s goodput falls from 0.69 to 0.63.

**Failed attempts.** A cap of 2 s of delivery in every phase, with a recovery probe of at most four times the bandwidth, left 4 failures in 1,000 seeds and that percentile at 0.37.
We had taken the false probes for noise, and not looked for their causes. Excluding acknowledgments' delays from the start of a share measurement gained nothing measurable (1 failure against 2).

**Open.** In seeds 50000799 and 50001117 the sender competes with its own queue of 3 s, and the gateway overshoots on that late feedback.

**Tests.** `rate_drop_test.go`, and `slow_link_test.go` in `transport` and `congestion`.

**A later attempt.** In seeds 50000799 and 60001640 the gateway probes at three to five times the link's rate while its acknowledgments wait for 3 s.
We capped that gain, and removed `updateMeasure`'s lower bound behind a long queue. Of 500 seeds with deep queues and a stall timeout of 7 s, 18 failed with and without them, so neither was kept.
That measure may count only the first stall after the drop.
