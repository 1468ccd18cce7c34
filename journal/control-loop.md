# One control loop and its credit

## The problem

Behind a shared bottleneck, data backed off and control traffic took its place. Keepalives, probes, progress rounds and announcements each had a
timer and a send function, and only probes had a limit. At a quarter of the needed packet rate, over half of the flows were reset.

All figures are in virtual time, from `tools/bottleneck-grid`: `peak.toml` with 263 users and about 1,000 flows, behind one FIFO queue for 30 s.
We tuned on seeds 1 to 3, and the last two rules on 41 to 43. "Before" is `c8944db`.

## The result

[The design](../docs/control-loop.md) is one send function, one credit, and one flag from the gateway. Seeds 51 to 53, at `b7879d5`:

| Link, packet limit, queue | Resets before | After | Loss, % | Recovery, s |
|---|---|---|---|---|
| Gateway, 10%, 30 ms | 875, 882, 951 | 85, 190, 77 | 73 → 45 | 2 → 10 |
| Gateway, 15%, 1 s | 551, 467, 557 | 30, 15, 25 | 63 → 26 | 5 → 11 |
| Gateway, 50%, 60 s | 0 | 0 | 0 | 4 → 3 |
| All users, 15%, 1 s | 558, 480, 615 | 159, 160, 187 | 77 → 31 | 10 → 10 |
| **Sum** | **5,936** | **928** | | |

Three of the runs before had a stall over 10 s, and none after. Recovery looks fast before because few flows were left to recover.

Seed 51 alone, before → after. Goodput is in percent of the limit.

| Limit, queue | Gateway: resets | Goodput | All users: resets | Goodput |
|---|---|---|---|---|
| Packets 25%, 30 ms | 568 → 2 | 2 → 12 | 691 → 6 | 1 → 18 |
| Packets 25%, 1 s | 156 → 1 | 2 → 9 | 55 → 6 | 4 → 10 |
| Packets 25%, 60 s | 978 → **469** | 1 → 4 | 733 → **667** | 0 → 0 |
| Packets 50%, 30 ms | 56 → 6 | 4 → 21 | 53 → 0 | 4 → 36 |
| Packets 50%, 1 s | 0 → 0 | 41 → 42 | 0 → 0 | 12 → 15 |
| Packets 80%, 30 ms | 0 → 0 | 26 → 33 | 0 → 0 | 9 → 18 |
| Packets 80%, 1 s | 0 → 0 | 56 → 56 | 0 → 0 | 33 → 36 |
| Bytes 10%, 30 ms | 148 → 1 | 15 → 42 | 197 → 0 | 19 → 47 |
| Bytes 25%, 1 s | 0 → 0 | 77 → 72 | 0 → 0 | 78 → 79 |

At 25%, a link of a quarter of the users reset 4 flows instead of 301, and one of 4% reset 9 instead of 25 (both queues together).
Behind the users' queue of 60 s the longest stall is still 23 s.

| Elsewhere | Before | After |
|---|---|---|
| Probe p99 of `peak.toml`, scale 0.25, seeds 61 to 63, at `8a839d7` | 0.827, 0.787, 0.819 s | 0.835, 0.795, 0.844 s |
| Goodput of `overload.toml` over capacity, scale 0.08, one seed | 0.713 | 0.715 |
| Late evictions in `TestDelayJumpsStayWithinTheEvictionBound`, 600 seeds, during development | 3 | 0 |
| Failing cases of `linkstress` on real sockets: all 18 once on a loaded host; the six that varied, twice more | 4; 0, 0 | 2; 0, 0 |
| Lines and durations of the core | 15,862; 196 | about 16,170; 195 |

**The core did not shrink.** The loop replaced `keepalive.go`, `queued_probe.go`, `probeLimit`, the announcement timer, one of two acknowledgment builders and the separate send functions.
The credit, the flag and the choice of a path cost more lines than those had. The large deletions are in the window's reconnect logic and in `throttle.go`, and they wait for the short attach and the gateway's rate.

## What each step gained

Single runs of the seed and case named. Identical settings differ by about a third between traces.

| Step | Case | Resets |
|---|---|---|
| The loop and the credit, with 2 credits per timely confirmation | Three severe cases, seed 1 | 891 |
| Heartbeats back off | Gateway, 10%, seed 1 | 659 → 362 |
| With low credit, any path with a fresh lease may carry a large control packet | Gateway, 10%, seeds 1 and 2 | 606 → 285 |
| The flag postpones outages and stops the window's growth | Users, 25%, 30 ms, seed 2 | 509 → 24 |
| A confirmation returns 1 instead of 1.25 | Gateway, 25% and 50%, 30 ms | Same; loss 32 → 23% and 25 → 14% |
| The flag stops attach retries, traversals and most NAT keepalives | Users, 15%, seeds 41 to 43 | 849 → 639 |
| Suspect paths count toward the flag | 80%, 30 ms, seed 41 | None; goodput 4 → 24% and 3 → 49% |
| Unsent reports are kept | Gateway, 50%, 30 ms, seed 51 | 6 → 0 |

## What failed

- **No credit for late answers.** A route that merely grew longer then starved its session: 25 of 100 seeds failed at long round trips. A late reply now returns its cost.
- **Credit for every confirmation.** Cumulative acknowledgments then refund polls whose replies were lost: 873 resets instead of 525.
- **Credit for arriving data.** One acknowledgment answers a burst, so the surplus paid for probes. The acknowledgment is now free instead.
- **Charging replies.** A sender that probed ten dead relays emptied the gateway's credit, and the download advanced by a few bytes per poll.
- **No single gain serves both kinds of loss.** At 60% random loss, gains of 1.25, 1.5 and 2 broke flows in 24%, 18% and 10% of the seeds, against 4% before, while the grid wanted the lowest. Hence the flag; with it, 1% fail.
- **A larger reserve** (8 or 14), or slower polls for flows that are not urgent, did not help that case.
- **Data in every control packet** tripled the resets at 10%, probably because it earned credit at both ends. Data in polls of active paths alone, which earn nothing extra, costs no resets and ends the starvation of slow lossy links.
- **A fixed 3.5 s before an outage at low credit** used up the watermark's time after a brief return of the link. Counting packets does not.
- **Probes only above the low level** while a path is healthy: more resets, and no revalidation on lossy links.
- **No free probe for a new relay while members answer:** no gain in the grid, and the only honest relay among blackholes was found too late in 10 to 18% of the seeds.
- **The credit as the only evidence for the flag.** At 80% the bonus kept every credit high, and 20 polls per user and second filled the link.
- **`probeLimit` had a second job.** A gateway without memory discards data but confirms probes, so each path was probed once per round trip. Such probes are now spaced.
- **Freezing the estimates of relays and links under the flag** ([patch](prototypes/control-loop-freeze.patch)) shortened recovery by about 4 s, but raised the loss from 22 to 40% and from 10 to 30%. Without a rate from the gateway, those estimates are the only other brake.

## What stands in the way

1. **The first seconds.** An outage starts after 0.8 s, before the flag can arrive, and its attaches and link tests send over 20 datagrams per user and second. Most resets behind the users' link come from that.
   Behind a queue of 60 s, the first burst alone exceeds the stall bound. The signals must pay from the credit, which needs the attach in one round trip.
2. **Goodput.** Under the flag, two thirds of the packets are polls, replies and acknowledgments, because at 10% loss paths keep becoming suspect. Only a rate from the gateway gets the loss low enough.
3. **Recovery** takes 10 s and more after heavy loss. Goodput grows slowly even after the flag has ended, probably because the relays' rate estimates have fallen.
