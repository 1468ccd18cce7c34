# known-11: a bottleneck that many users share resets their flows (partly open)

**Found by** fleet runs on [starved hosts](../cpu-starvation.md).

**Method.** `peak.toml` in virtual time with 263 users and 900 to 1,250 open flows. From second 20 to 45, datagrams pass one FIFO queue.
A limit of 64 or 100 kbit/s per user reset at most 2 flows, at the users or at the gateway, with queues of 30 ms to 10 s. A limit on **datagrams** reset nearly all. The cell needs about 93 per user and second, and its gateway 42.

**Cause.** We counted packets by the function that sent them. Three sources kept the queue growing:

1. Each sender probed all its paths three times within 4 s. The first late answer ended its outage and restarted every probe, although the earlier ones were still queued.
2. The throttle's minimum of 32 kbit/s per session took a fifth of the bottleneck, before acknowledgments.
3. Each relay repeated its NAT check, up to 37 requests with two answers each.

**Fix.** A probe is not repeated while older packets still leave a queue, for up to 2.8 s after the last of them. Above a lag of 500 ms the minimum is 4 kbit/s. A NAT check ends after one unanswered train.

Reset flows, for seeds 1, 7, 8, 9 and 10. The fix was chosen on seeds 1 to 6.

| Version | Gateway limited to 15 | All nodes limited to 42 |
|---|---|---|
| Before | 1,208, 868, 880, 920, 874 | 1,245, 0, 87, 0, 0 |
| Fixes 1 and 2 | 1,094, 0, 0, 0, 0 | 947, 0, 0, 0, 0 |
| All three | 175, 0, 0, 0, 0 | 878, 0, 0, 0, 0 |

The second alone still reset over 770 flows on four of five seeds, at a gateway limited to 14. On 200 new seeds of the random, field, slow link and rate drop tests, 5 runs failed before and 5 after.
On 4,000 more of the two tests that forbid evictions on slow links, 1 failed before and 2 after.

**Dropped.**

| Attempt | Result |
|---|---|
| Hold a probe only while another path is healthy | 1,336 resets in five seeds with all nodes limited to 38, against 540 |
| Cut to the minimum at once while the lag grows | A fifth fewer failed requests, but the throttle oscillates in its fluid model |
| A quarter of the link tests, no new relays on a silent link, and slower outage probes, keepalives, announcements and progress rounds | Still 715 resets at a limit of 35. A real outage needs those packets |
| No redundancy while throttled | No change |

**Cost.** A real gateway that ran for 6 to 13% of the time delivered 2 to 14% less in three pairs of runs. It broke 0, 0 and 2 flows, against none before.

**Still open.** The fix lowers the threshold of the collapse by about a fifth. A limit of 28 still resets most flows behind a deep queue, and a quarter behind one of 30 ms, where no delay starts the throttle.

**Tests.** `TestSuddenBottleneckAtTheGatewayResetsNoFlow` (293 resets before), `TestProbeBehindAGrowingQueueIsNotRepeated` and `TestUnansweredChecksOfAListedEndpointAreNotRepeated`.
`TestSevereBottleneckResetsNoFlow` is marked as expected to fail.

## Loss at the gateway's link (open)

A full queue that many sessions share has a constant delay, which no session's pause changes. Each takes it for a longer route, then takes up to 15% of loss for random, and reacts only above twice that.
Loss in `TestDownloadsSurviveSaturatedGatewayLink`, seeds 0 to 5 (limit 3%):

| Attempt | Queue of 200 ms: 6, 12 and 20 users | Queue of 60 ms |
|---|---|---|
| Count the route's delay as a queue when classifying loss | 0.3, 5.4, 3.2% | 5.3, 14, 35% |
| Also discard the longer route at an overflow, and accept none for 6 s | 0.9, 3.4, 6.1% | 2.3, 10, 5.6% |
| Also yield below half of the peak rate above 10% loss | 0.9, 3.3, 2.6% | 2.3, 5.7, 14% |
| Instead, a tenfold limit on the cell's pacing penalty, from 32 relays on | 0.1, 11, 16% | 5.3, 14, 14% |

None meets the limit, and none was kept. By reading, the first three would also take random loss on a longer route for overflows.

## A low share of a shared queue

`TestDownloadsDoNotFillSharedQueue` reached a share of only 0.39 to 0.42 (limit 0.4) on the ten seeds below 20 that pool the relays' state, and 0.50 or more on the others.
Its cell has 60 relays, so it took the common delay for their own queues ([known-39](known-39.md)), and lowered their rates from 240 to 18 Mbit/s in total. There were two acknowledgments for every three data packets.

While the gateway throttles its sessions, the acknowledgments of 32 users on all relays are late. A delay then counts as common from 32 relays on. All 20 seeds reach 0.46 to 0.53.
Of 64 new seeds, 4 failed before and none after. `overload.toml` and `upload-overload.toml` with 50 relays, whose own links are the bottleneck, give the same results before and after (one seed each).
Doing so without the throttle gave 0.51 to 0.55 on four seeds, but would let a few users fill the queues of such a cell's volunteers. `TestOnlyARelaysOwnDelayLowersItsRate` covers the rule.
