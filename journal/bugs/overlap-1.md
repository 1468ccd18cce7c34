# overlap-1: an outage during a sender's pause resets idle flows (mostly fixed)

**Found by** [the independent check](../independent-check.md#after-sessions-came-to-survive-a-restart), which named three overlaps. A directed simulation ran each on 150 seeds.

| The outage overlaps | Failures at a round trip of 60 ms | 1 s |
|---|---|---|
| A gateway's restart | 0 | 0 |
| A sudden delay of 0.7 to 2 s | 0 | 0 |
| A sender's pause of 8 s | 0 | 91 |

**Cause.** A pause leaves the flows' timer 4 s. At a round trip of 1 s the outage started after about 2 s, and the link's test takes 2.5 s more.

**Fix.** After a pause, the outage starts early enough for that test, unless a confirmation comes first. Then 3 of 200 seeds failed.

**Open.** In those three, the link returned in the last 1.5 s before the timer expired. That is before the test's verdict, so the timer never stopped, and too late for a new watermark.

A sudden delay at a round trip of 60 ms also reset the flow on 1 of about 3,400 seeds, which I have not traced.

**Test.** `TestIdleFlowSurvivesAnOutageThatOverlapsAnotherFault`. Its cases `sender-pause-1s` and `sudden-delay-60ms` are marked.
