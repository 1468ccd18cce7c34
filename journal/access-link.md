# Rate control on the user's link

## Problem

`327d0ea` took every common delay for its own queue. Beside a TCP download it got 0.01 times TCP's share, after a longer route 0.02 times, and on a varying link 0.3 times.
Two prototypes showed that both a delay mode and a competing mode are needed: [a delivery-rate model](rate-model-prototype.md) and [a switch to CUBIC](rate-switch-prototype.md).

## Options

The model was merged first (`ff5aa4d`). It had five phases in one file of 640 lines, drained the whole queue every 4 to 12 s, and estimated the competitor's round trip.
`57f44d4` replaced it with one observation: while a session pauses, other traffic keeps its rate for a round trip, so the delay falls by the pause times the session's share.
A share near 1 means a slower link, a share near 0 a longer route, and anything else gives the capacity. The session then paces at half of that, and TCP fills the rest.

Both ran on a grid in virtual time: 24 random links per row, 1 to 30 Mbit/s, round trips of 20 to 200 ms, queues of 50 ms to 1.5 s. A third are uploads, a quarter have unequal lossy relays, and a fifth have jitter.
The grid was used for tuning, so it is no independent check. Figures are worst / median, and the new ones come from several late builds.

| Case | Model | Four phases |
|---|---|---|
| Alone, goodput relative to TCP's | 0.92 / 0.97 | 0.94 / 0.98 |
| Alone, delay added to a small request, p95 | 80 / 50 ms | 94 / 58 ms |
| Beside 1 to 4 CUBIC flows, relative to an equal share | 0.76 / 1.19 | 0.89 / 1.13 |
| What those flows keep | 0.52 / 0.83 | 0.55 / 0.85 |
| Rate changes tenfold every 2.5 to 7 s | 0.61 / 0.80 | 0.81 / 0.91 |
| Round trip rises by 100 to 600 ms | 0.90 / 0.94 | 0.88 / 0.98 |
| Requests beside TCP: slowest of 50, relative to two full round trips plus transmission | 5.9 / 2.0 | 3.6 / 2.0 |
| 2 to 4 users on one link, least share | 0.29 / 0.75 | 0.48 / 0.72 |
| The same, links with a median queue above 150 ms | 2 of 24 | **5 of 24** |

The state machine is smaller, but the package is not: sampling, loss classification and the measurement became types of their own.

## Causes of the model's test regressions

- `TestPauseOfBusiestRelay` (11 of 400 runs): the path's delay passed two spike filters in a row, so slow start ended a sample late, and the longer queue inflated the timeout. With one filter, 1 or 2 of 300 fail.
- `TestSparseLossOnSlowLinkEvictsNoRelay` (5 of 200): no failure in 150 seeds after the rewrite of liveness, with either controller. The model's part in it was not isolated.

## What each change gained

| Change | Before | After |
|---|---|---|
| The floor follows the upper bound of the common delay, which includes predicted queueing | Longer route: 13 of 24 below 0.85 | 1 of 24 |
| Compete ends as soon as the queue is empty; Yield waits for its own queue | Varying rate: median 0.79 | 0.87 |
| An overflow in Compete cuts 10%, not 3% | TCP below 0.6 on 5 of 36 links | 2 of 36 |
| Random loss is learned only after a reduction | Up to 23% drops alone on a queue of four packets | 7% |
| Intervals with idle time lower nothing | Requests: median of the slowest 2.8 | 2.1 |
| An idle delay counts only with three paths, and is withdrawn when it ends | 37% of the samples of default-volunteers.toml saw other traffic that did not exist | Under 1% |
| The target share includes the pause; rarer measurements behind long queues | `download-beside-tcp` 0.57 to 0.77 (14 runs) | 0.72 to 0.82 (8 runs) |
| A one-way delay that changes by more than a round trip is a clock step | 6 to 70% of the goodput 4 s after a suspend | At least 80% in 24 of 24 runs |

## Wrong guesses

- Staying in Compete for 6 s after the queue empties protects TCP in shallow queues, but every false entry then costs half of the link. Slow growth in Probe protects it as well.
- Counting bytes in flight as a sign of a busy session: probes alone drove an idle session to its minimum rate.
- Pacing short responses at a third of the capacity behind a full queue: the median rose from 1.2 to 1.34, and the slowest did not improve.
- Testing flatness over the whole Compete phase: the session's own draining queue hid a longer route for ever.
- A relay that yields at 18 ms of downlink delay: the owner of a 60 ms queue still got only 2.2 of 4 Mbit/s (`327d0ea`: 2.0 to 2.9). The threshold is 35 ms.
- Holding the rate down after successive overflows, to protect a link that many sessions share: that link still lost a third of its packets, the share beside BBR halved, and requests beside TCP took up to 19 s.

## The gateway's link

With 6 to 20 downloads through a gateway link of 15 Mbit/s and a queue of 60 or 200 ms, `327d0ea` lost 10 to 22% of its packets, and the four phases alone 7 to 35%.
Each session's share is too small for its own reduction to end the loss, so it learns the loss as random and the full queue as propagation delay. The pacing penalty needs 64 relays and slows them at most threefold.
`GatewayLink` makes the same trial for all sessions together. Loss is then 1.6 to 2.1%. With 20 ms of jitter and 2% random loss on that link, the p95 of a request is 0.97 times that of a clean link plus twice the jitter.

Shorter heartbeats then failed a seed of that test, but 6 of 120 seeds failed without them too. Traces of the rounds showed three causes. Each row adds to the one before, with the shorter heartbeats.

| Cause | Change | Failing seeds |
|---|---|---|
| | | 11 of 120 |
| A failed trial's loss counted as random for 30 s, although later rounds had none | Every measured round lowers the random loss | 7 of 120 |
| Six sessions hashed to fewer than five of 32 counters, so no round was measured. A trial started from a rate that included a burst of resends, and stayed above the link's | 128 counters; the lower rate of the two lossy rounds | 0 of 240, with at most 2.1% loss and 1% fewer datagrams sent |

Without the shorter heartbeats, the result is 0 of 120, with at most 2.6% loss.

Common delay, common loss, the pacing penalty and the congestion period are now one type, and the per-relay delay flags are gone. Input lag, common jitter and the impairment detector remain separate.

## Mechanisms that were candidates for deletion

Each was switched off alone, at scale 0.2 with one seed. All three stay.

| Mechanism | Scenario | With | Without |
|---|---|---|---|
| `limitTrial` | Fiber relays collapse at 24 users | p99 1.14 times the ideal, page p99 2.3 s | 1.36, 11.6 s |
| `priorityLimit` | hostile-users-short-requests.toml | Page p99 2.8 s | 3.6 s |
| `lateLossScore` | jitter.toml | Wire ratio 1.169 | 1.176 |

## Unexplained

Medium transfers in a loaded cell are slower than on `327d0ea`, and already were with the model. On default-volunteers.toml the page p99 is 3.7 s against 2.9 s.
Switching off the in-flight limit, the whole access control, the slow paths, the longer timeouts or the common delay's discount changed little. Calibrating paths only behind a queue and fewer repair symbols recovered half (from 4.5 s).
