# One rate at the gateway

## The problem

With [the credit](control-loop.md), flows mostly survived a shared bottleneck, but goodput was 6 to 48% of a packet limit, loss settled at up to 45%, and two thirds of the packets were control.
Four mechanisms reacted to the same event: the input lag, the loop's throttle, the bottleneck flag and the relays' pacing penalty. None of them counted packets, and none saw a queue that only some sessions share.
In [the launch run](launch-run-281441b.md) such queues grew for minutes, because every base delay followed them.

[The design](../docs/gateway-rate.md) is a vote, one virtual queue, and turns. All figures are in virtual time unless stated. We tuned on seeds 1 to 3. "Before" is `281441b`.

## The result

`tools/bottleneck-grid` with 263 users and about 1,100 flows, on seeds 71 to 73. Rows with one figure have seed 71 only, which ran before the last two changes of the loss rules.
Goodput is in percent of the limit. "After" includes the short attach and the other changes of the same day, and the old and new runs were not interleaved, which virtual time does not need.

| Link, limit, queue | Resets before | After | Goodput | Loss, % | Recovery, s |
|---|---|---|---|---|---|
| Gateway, packets 10%, 30 ms | 94, 81, 83 | 6, 26, 4 | 5 → 16 to 19 | 45 to 46 → 12 to 16 | 12 to 13 → 5 to 6 |
| Gateway, packets 10%, 1 s |  | 29, 35, 58 | 6 to 12 | 2 to 4 | 4 to 7 |
| Gateway, packets 15%, 30 ms |  | 0, 1, 0 | 26 to 28 | 5 to 9 | 4 |
| Gateway, packets 15%, 1 s | 19, 11, 22 | 3, 2, 5 | 5 to 6 → 18 to 21 | 23 to 24 → 0 | 8 to 13 → 3 to 5 |
| Gateway, packets 25%, 30 ms | 1, 0, 1 | 0, 0, 0 | 10 to 15 → 53 | 23 to 26 → 4 to 5 | 12 to 17 → 3 to 4 |
| Gateway, packets 25%, 1 s |  | 0, 0, 0 | 45 to 51 | 0 | 3 to 4 |
| Gateway, packets 25%, 60 s | 979, 543, 525 | 10, 0, 2 | 2 to 6 → 28 to 41 | 0 → 0 | 5 to 6 → 4 |
| Gateway, packets 50%, 30 ms |  | 0, 0, 0 | 67 | 4 | 2 |
| Gateway, packets 50%, 1 s |  | 0 | 69 | 0 | 3 |
| Gateway, packets 80%, 30 ms |  | 0 | 67 | 5 | 0 |
| Gateway, packets 80%, 1 s |  | 0 | 70 | 0 | 0 |
| Gateway, bytes 10%, 30 ms |  | 0, 0, 0 | 76 to 78 | 4 to 6 | 3 to 5 |
| Gateway, bytes 10%, 1 s |  | 0, 0, 0 | 65 to 72 | 0 | 3 to 6 |
| Gateway, bytes 25%, 30 ms |  | 0 | 80 | 6 | 4 |
| Gateway, bytes 25%, 1 s |  | 0 | 85 | 0 | 4 |
| All users, packets 10%, 30 ms | 752, 723, 856 | 17, 10, 264 | 0 → 6 to 24 | 86 → 10 to 60 | 1 to 3 → 5 to 6 |
| All users, packets 10%, 1 s |  | 97, 81, 283 | 6 to 15 | 3 to 14 | 5 to 6 |
| All users, packets 15%, 30 ms |  | 0, 0, 1 | 28 to 30 | 8 to 12 | 4 to 5 |
| All users, packets 15%, 1 s | 141, 171, 145 | 32, 27, 50 | 5 to 7 → 23 to 27 | 30 to 36 → 0 | 8 to 10 → 3 to 5 |
| All users, packets 25%, 30 ms | 1, 6, 3 | 0, 0, 1 | 17 to 20 → 45 to 54 | 24 to 30 → 4 to 14 | 11 to 13 → 3 to 4 |
| All users, packets 25%, 1 s |  | 0, 0, 2 | 37 to 39 | 0 | 2 to 4 |
| All users, packets 25%, 60 s | 661, 711, 743 | 1,001, 837, 1,046 | 0 → 0 to 11 | 11 to 37 → 0 | 1 to 2 → 2 to 6 |
| All users, packets 50%, 30 ms |  | 0, 0, 0 | 62 to 67 | 4 to 5 | 2 to 3 |
| All users, packets 50%, 1 s |  | 0 | 67 | 0 | 2 |
| All users, packets 80%, 30 ms |  | 0 | 70 | 4 | 1 |
| All users, packets 80%, 1 s |  | 0 | 76 | 0 | 0 |
| All users, bytes 10%, 30 ms |  | 0, 0, 0 | 64 to 68 | 10 to 12 | 3 to 5 |
| All users, bytes 10%, 1 s |  | 0, 0, 0 | 53 to 58 | 2 to 7 | 2 to 3 |
| All users, bytes 25%, 30 ms |  | 0 | 81 | 4 | 4 |
| All users, bytes 25%, 1 s |  | 0 | 85 | 0 | 4 |
| 4% of the users, packets 25%, 30 ms | 21, 16, 7 | 0, 6, 19 |  | 84 to 87 → 65 to 89 | 0 to 2 → 0 to 2 |
| 4% of the users, packets 25%, 1 s |  | 1, 1, 1 |  | 27 to 40 | 0 to 7 |
| A quarter of the users, packets 25%, 30 ms | 4, 0, 1 | 4, 0, 6 | | 28 to 32 → 32 to 38 | 0 to 9 → 0 to 2 |
| A quarter of the users, packets 25%, 1 s | | 4, 2, 0 | | 5 to 14 | 0 to 2 |

The mean recovery behind the gateway's or all users' link is 3.8 s. No stall exceeded 10 s; before, the users' queue of 60 s caused stalls of 21 to 24 s. More flows are now reset there instead.

| Elsewhere | Before | After |
|---|---|---|
| Real sockets at 25%: the gateway's and the users' link, 30 ms and 1 s, one run each. The host's CPU use was too high for a valid run | | No reset; stalls up to 5.4 s |
| Loss in `TestDownloadsSurviveSaturatedGatewayLink`, 24 seeds | Up to 35% | Up to 2.1% behind 200 ms; 1.8 to 7.1% behind 60 ms |
| A gateway that is paused for 40% of the time, with 60% of the packets (scale 0.1, seeds 1 and 2): goodput over relay capacity | 0.24, 0.28 | 0.36, 0.38 |
| The same: failed requests; median page | 25%, 12%; 6.3, 2.8 s | 13%, 5%; 1.4, 0.8 s |
| The link "tight" of `launch-slow-machines.toml` alone: mean delay; failed requests | 0.40, 0.39 s; 29%, 0.6% | 0.34, 0.20 s; 10%, 0.6% |
| That link at 30 packets per user and second: mean delay; resets | 2.4, 1.5 s; 206, 6 | 1.3, 1.2 s; 38, 4 |

## Why this design

- **A virtual queue instead of a rate per session.** The study's prototype controlled a rate per session, whose total changes with the number of busy sessions. A session that waits for the virtual queue's length needs no such loop: the total is the rate, and the controller sees one plant.
- **Turns instead of rationing rules.** One gate before all sending merges polls, acknowledgments and flow states. The first build that had it delivered 56% of a packet limit of 25%, against 12%.
- **The median delay is a far cleaner signal than loss.** Without a bottleneck it is 5 ms. The loss is 2 ± 2% per round, because a relay's exit loses whole turns.
- **The credit's bonus no longer depends on the bottleneck.** The turns bound the traffic, so dead relays or overloaded ones cannot keep sessions without credit.

## What each step gained

Single runs of the seed and case named, during development. Identical settings differ by about a fifth between traces.

| Step | Case | Effect |
|---|---|---|
| Loss counts only beside a queue | Gateway, 25%, 30 ms, seed 1 | Recovery 18 → 4 s, and no rate before the bottleneck |
| A return delay per path, growth weighted by the level, and polls that still close excluded paths | Gateway, 10%, 30 ms | Recovery 18 → 7 s |
| The loop's lateness is allowed as delay, and idle sessions save turns | A gateway that is paused for 40% of the time | Probe p50 3.3 → 1.6 s (at scales 0.1 and 0.08) |
| A limit from the session's own queue | A link of a quarter of the users and relays, at 30 packets per user and second | Resets 206 → 40, mean delay 2.4 → 1.7 s |
| The start of the rate is announced to idle senders | Gateway, 25%, 60 s | Resets 133 → 8 |
| Slight loss counts twice under a rate | `TestDownloadsSurviveSaturatedGatewayLink`, 60 ms, 12 and 20 users | Loss 3.1 to 5.1% → 1.6 to 2.2% |

## What failed

- **Loss as a signal of equal rank.** The relays' first seconds started a rate, and their usual loss then kept it from growing.
- **The capacity as the last deliveries.** Confirmations trail the packets by up to a second, so each cut caused the next. The deliveries now only bound the capacity in a severe congestion.
- **The round trip above the path's minimum as the delay.** Acknowledgments return on other paths, which left a floor of 20 ms. Paths that began behind the queue hid it.
- **The delay without subtracting the relay's backlog.** Turns queue at their own relays, and the rate stopped growing at 45% of the demand.
- **Ignoring the user's link under any rate.** In a cell of eight slow users and a fast one, their own queues kept the rate in force. Their controllers now pause only at a low rate. That raised the loss of the saturated gateway link by 1 to 3 points.
- **A limit for any session with a queue of 2.7 s.** Turns delayed the progress reports on private links, and 5 to 8% of the seeds of three `TestRateDrop` tests lost a flow. It now needs three users.
- **Loss without a queue, counted from late packets.** The death of 80% of the relays started a rate for 50 s. Counted from gaps alone, a filter of large packets started one. It now needs both.
- **Turns of up to 1.5 s behind a long queue:** 313 resets instead of 263 in four runs at 10%.
- **Keeping the limit through an outage:** no gain in ten pairs of runs.
- **The session's limit in a cell whose relays are overloaded.** In `user-surge.toml` a fifth of the sessions met a queue on each of their few paths. Their limit lowered the goodput from 0.61 to 0.51 of the capacity, and raised the resets from 9 to 96.
  The first 0.6 s now count as the relays' while capacity is scarce. A shared link often makes it scarce too, which raised the loss behind a quarter's short queue from about 21 to 35%.
- **A base of at most 0.7 s for the session's round trip.** It was meant to show a queue that is older than the session. Fifteen users with a constant round trip of 1 to 2 s were then held at one packet per second for good.
  The base is now the session's own, a steady longer round trip replaces it, and such sessions have no vote: with their votes, eight slow users still got only 7 to 84% of their links after a longer route. Now they get 78 to 95%, against 85 to 95% before the rate.
  The price is that a session which begins behind a long queue has only the lenient limit until that drains. The last two rows of the result predate this: the delays are now 0.66 and 0.11 s (17 and 0 resets), and 1.9 and 1.2 s (42 and 4).
- **Users' own links without a queue.** Eight simultaneous slow starts at a round trip of 0.3 to 0.6 s started a rate, whose turns kept overflowing those links: up to 188 s for transfers of 18 s.
  Such loss now needs 16 voters, the user's link is controlled unless a queue is shared, and one clean round no longer restarts the search for a base level. Eight users take 13 to 21 s; 24 still take up to 68 s on half of the seeds.
  Ignoring all loss without a queue instead reset 154 to 384 flows behind a shared queue of 3 or 10 ms.
- **A turn without a cost** made the event loop spin.

## What stands in the way

1. **The first two seconds behind a deep queue of the users.** A round needs 0.25 to 0.75 s, and the limit crosses the queue. Meanwhile silent senders spend their credit on a search for relays: about 30 packets each, which is 4 s of queue. A round trip of over 9 s then resets every flow.
   A smaller quorum would be faster, and would let fewer credentials start a rate.
2. **At 10% the floor is most of the link.** One packet per second each way and the heartbeats are 2.9 of 3.2 packets per user and second.
3. **Repairs after the onset.** Lost probes let leases expire, and goodput stays low for about 10 s while the paths are revalidated.
4. **Relays behind a shared link.** With its users at the floor, over half of a full link is small packets between its relays and users outside it. The limit reaches none of them.
5. **With six users,** the loss omits the two that lose most, so the real loss is about twice the measured one.
6. **The core did not shrink.** The new files have about 650 lines, and replace about 330. `relaystate/bottleneck.go` keeps the test of heartbeats, which reacts within 60 ms. The per-user limit of `gateway/ratelimit.go` has another job.
   The deletions in `probe.go`, `revalidation.go`, `monitor.go` and `progress.go` were not attempted. Most of their rules keep the eviction bound.
