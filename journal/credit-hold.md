# Holding the credit behind a sudden queue

## The problem

With [the gateway's rate](gateway-rate.md), a queue of 60 s in front of all users still reset nearly every flow, and the [launch run](launch-run-second.md) had queues of 20 to 100 s between gateways and their relays.
All figures are in virtual time from `BenchmarkBottleneck` (263 users, about 1,000 flows) unless stated. We tuned on seeds 1 to 3. "Before" is `386328f`.

A count of every datagram showed what fills the queue. Behind all users' link of 8 packets per user and second, the first three seconds offered 77:

| Purpose | Per user |
|---|---|
| New data | 8 |
| Resends of data that was still in the queue | 10 |
| The senders' probes, most of which also draw a relay's answer | 22 |
| Keepalives, address requests and link tests | 18 |
| Acknowledgments, flow states and the gateway's probes | 14 |

The rate started after 0.75 s, but its announcement waited behind that burst. **The credit bounded the traffic, and its bound was the problem:** two credits of 20 are five seconds of such a link.

## The result

[The design](../docs/control-loop.md#the-hold) delays that burst until something shows that no queue exists. Seeds 81 to 83, at `a9abff0`. Limits are in percent of the needed packets, and goodput in percent of the limit.

| Link, limit, queue | Resets before | After | Longest queue (s) | Goodput |
|---|---|---|---|---|
| All users, 25%, 60 s | 943, 1,052, 932 | 0, 0, 0 | 6.3 to 7.3 → 1.9 to 2.1 | 1 → 40 to 43 |
| A tenth of the users, 25%, 60 s | 87, 114, 90 | 0, 11, 8 | 13 to 14 → 2.4 to 4.2 | |
| Between the gateway and 7 of 8 relays, 25%, 60 s | 0, 2, 0 | 0, 0, 0 | 1.2 to 3.5 → 0.9 to 1.1 | |
| 4% of the users, 25%, 30 ms | 5, 10, 11 | 0, 3, 1 | | |
| 4% of the users, 25%, 1 s | | 0, 0, 0 | | |
| Gateway, 25%, 60 s and 1 s | | 0 in all six | 0.6 to 0.9 | 56 to 59 |
| All users, 25%, 1 s | | 0, 0, 0 | | 48 to 51 |
| Gateway; all users: 15%, 1 s | | 0, 0, 1; 0, 1, 0 | | 21 to 26 |
| Gateway; all users: 10%, 30 ms | | 0, 1, 0; 12, 3, 19 | | 18 to 24 |
| Gateway; all users: 10%, 1 s | | 41, 16, 26; 3, 18, 1 | | 12 to 20 |

No stall exceeded 9.2 s. Recovery took 2 to 9 s. Seed 81 had goodputs of 54 to 56% at 25% and 70 to 73% at 50% behind 30 ms, and of 63 to 65% at a tenth of the bytes behind 1 s.

On real sockets, the gateway's and the users' link at 25% reset no flow behind 30 ms, 1 s and 60 s, and the longest stall was 5.0 s. Those are six single runs, all invalid because other jobs filled their cores.

The hold's cost at peak load is within a few percent: at scale 0.2 and seed 62, the p99 of probes was 0.803 s against 0.795 s without it, and that of pages 1.234 against 1.221 s.

## What each step gained

Single runs during development. Identical settings differ by a factor of two in the severe cases.

| Step | Case | Resets |
|---|---|---|
| Late packets on two paths hold the credit for 2 s | All users, 25%, 60 s | 1,218 → 254 |
| Only a packet of the hold ends it, and the credit returns in steps | The same | 254 → 51 |
| Data costs credit throughout, and a late acknowledgment starts a hold | A tenth of the users, seeds 1 to 3 | 283 → 232 |
| A sender's hold lasts as long as its watermark allows | The same | 232 → 93 |
| Heavy loss limits three or more users, and low credit starts no traversal for capacity | 4% of the users, 30 ms | 28 → 3 |
| The relays' median delay enters the rate | 7 of 8 relays, 15%, 60 s | 353 → 256; the queue after 30 s 3.7 → 0.1 s, and 12.6 s before this work |
| No search for relays while members answer | The same | 256 → 59 to 281 |
| The capacity grows slowly where the bottleneck was last full | All users, 25%, 1 s | None. The queue's swings fell from about 0.7 to 0.3 s |

## What failed

- **Ending a hold at any confirmation within 0.3 s of the last round trip.** A growing queue delivers exactly such confirmations.
- **Waiting for a packet of the hold.** A session with nothing to send stayed held, and its next response lost a round trip.
- **Limiting three users by their loss of all packets** held private links with short queues at one packet per second. **By their loss of control packets alone**, it raised the p99 of pages from 1.22 to 1.43 s, because probes go to failing relays. It now needs both.
- **No search for the whole hold.** The only honest relay among blackholes was found too late in half of the seeds. The wait is now 2.4 s.
- **Default seeds hid three regressions** of 5 to 14%, all in the recovery from an outage, and the fix of one caused a fourth at a round trip of 2.8 s. A sweep of 60 to 100 seeds found each.

## Short fades of the link

The hold made `TestTransferResumesAfterEachFadeOfTheLink` fail 25 of 899 seeds instead of none of 400. In a fade of 300 ms all paths become suspect within milliseconds, and each requested a poll at once.
Three polls within 20 to 50 ms spent the hold's last credits before the fade had ended, and the end then sent nothing for over 0.4 s. During a hold, those polls are now 100 ms apart, which costs no further credit.

| Variant, the same 200 seeds | Failed seeds | Goodput in percent of the link: minimum, median |
|---|---|---|
| Before | 8 | 60, 72 |
| No doubt of lossy paths | 2 | 60, 72 |
| No hold | 0 | 66, 76 |
| **Polls 100 ms apart in a hold** | 0 | 69, 76 |
| 200 ms apart; one round trip apart | 0; 0 | 67, 76; 68, 76 |
| 100 ms apart, also without a hold | 0 | 70, 76 |

The last variant would also delay the verdict on a single dead relay. None of 700 further seeds failed with the chosen one.

## Brief returns of the link

The hold also reset more idle flows in `TestIdleFlowSurvivesBriefReturnsOfTheLink/returns=3`. Packets that were lost after a return of 300 ms started a new hold, which postponed the link test.
The next return then ended the outage with an old watermark, before the flows' timer had been stopped. Late packets now start no hold at a sender within 2.5 s of an outage's end.

| Variant | Failed seeds of the same 3,000 | Of 3,000 others |
|---|---|---|
| `386328f` | 4 | |
| With the hold | 14 | |
| No hold at the sender; none at the gateway | 1; 10 | |
| A relay drops the datagrams that it has held for over 3 s | 13 | |
| **No hold at a sender right after an outage** | 8 | 2 |
| The last two together | 4 | 1 |

A provisional attachment releases acknowledgments that are up to 10 s old, and the sender takes them for a long queue. [The change to the relay](prototypes/held-datagram-age.diff) has not been tested at long round trips, so it is not applied.
In the other traced failures, an acknowledgment with an old watermark ends the outage, and the next one is detected too late.

## Ablations

Thirteen older rules were disabled together. A sweep of 306 cases then had two rises of its own: a lost packet on a slow link was resent too late in 79% of the seeds, and heavy loss at a long round trip broke flows in 20%.
With only seven of them disabled, both rises were gone: `isBehindCommonQueue`, the small probe after queued data, `getLatestRTT`, the refund of repeated attaches, the pause of data for urgent flows, the late confirmation in `resumeOutageTimer`, and `largeProbeAt`.
But `TestRateDropBehindDeepQueuesBreaksNoFlow` then failed 4 of 400 seeds instead of none. They were not separated further, so **nothing was deleted**, and this work adds about 230 lines.

## What stands in the way

[Later work](sudden-queues.md) addressed points 2 and 4, and separated the seven rules.

1. **The first second.** Data in flight, keepalives and one round of resends are about 25 packets per user. At 15% behind a deep queue that is 3 to 6 s, and 7 to 25% of the flows are reset.
2. **Link tests.** A burst of 32 lost answers must not count as an outage, so about five seconds into a silence a sender sends over ten datagrams per second. Behind a queue of over 3 s that few users share, those keep it growing: 4% of the users lost nearly all flows behind 60 s.
3. **The floor.** At 5% between a gateway and most of its relays, heartbeats and one poll per second exceed the link, and the queue reached 43 s in 30 s (60 s before).
4. **Relays behind a link.** Users outside it keep probing them. With a quarter of all hosts behind a link at 100%, the queue still reached 2.8 s and reset 30 flows (5.0 s and 120 before).
