# Which liveness mechanisms are needed

Each mechanism was disabled alone. Each build ran the directed system tests and one virtual-time scenario: `promises` at scale 0.15 with one gateway, gateway pauses of 5 and 20 s,
a restart, 30 short pauses, an address change of 30% of the users and the death of 30% of the relays. With everything enabled, 11.4% of the requests failed; two other seeds gave 9.8 and 10.2%.
Each ablation is one seed, and the other scenarios were not run.

| Disabled | Effect | Decision |
|---|---|---|
| Paced return of paths after a restart | 14.7% of the requests fail | Kept |
| Lookups wait while no relay delivers | 0.054 instead of 0.020 lookups per user and second | Kept |
| Request to retire a path at the peer | Longest eviction of 4.0 instead of 2.5 s | Kept |
| Keepalive when a download stops | A dead gateway is reported later | Kept |
| Refill of the probe budget after an address change | Paths recover late after frequent changes | Kept, and rate-limited because a relay can cause it |
| Loss streak | A relay that passes only probes stays | Kept |
| Provisional members | Windows accumulate public relays | Kept |
| Reconnect rounds a round trip apart | No cold start behind a full queue | Kept |
| Repeated introductions | An address change breaks flows | Kept |
| Ping in an acknowledgment | One test of a saturated cell fails | Kept |
| Probes when the link returns | None at first, so it was deleted. Then 3 of 20 recoveries took over 3 s | Restored |
| Probe budget; the window's congestion rule | None | Kept, see below |
| Rule for unanswered reconnects; sustained loss; lookup backoff | None, but the scenario hardly triggers them | Kept without evidence |
| Lag timer; lag echo | None at first, so they were deleted. A shared queue then showed a gain, see below | Restored |
| Jitter of recovery probes | None | Deleted |

The state machines also made three rules redundant: `HasRunOut`, `FailIncompleteFlows` and the rule for a congested start.

## CPU starvation

On real sockets, the gateway shared one core with busy loops for 30 s. Cells show the failed requests of three runs. Other load on the machine varied,
and the harness lagged by 0.25 s or more, so only runs in the same row are comparable, and only roughly.

| Mechanisms | With | Without |
|---|---|---|
| Lag timer, lag echo and jitter | 5.5, 12.6, 8.8% | 0.75, 11.8, 14.1% |
| Probe budget and congestion rule | 26, 33, 18% | 49, 31, 20% |

Where the harness lagged by 1.5 to 3 s, about two thirds of the requests failed, and stalls reached 11 to 16 s both before and after the rewrite.
The senders were starved too in those runs, so they are invalid. Two runs beside the second row also had stalls of 11.6 and 13.7 s.

## A regression that those runs missed

With the whole fleet on two cores (`peak`, scale 0.5), the tree delivered 8 to 38 Mbit/s where the previous release delivered 100 to 210.
For repeatable figures, all datagrams of a simulation (`promises`, scale 0.08, one gateway, a cold start) passed through one FIFO queue in a temporary filter.
Its rate is in datagrams per user and second. Cells show Mbit/s from second 20 to 60, and broken flows, for one seed.

| Build | Rate 20 | Rate 30 | Rate 45 |
|---|---|---|---|
| Previous release | 10.3; 55 | 17.9; 5 | 35.7; 0 |
| Directly before the state machines | 10.5; 37 | 18.6; 2 | |
| Directly after them | 5.0; 396 | 16.7; 12 | |
| With the deletions, NAT traversal and the new rate control | 0.6; 5 | 3.9; 1,379 | 23.7; 0 |
| That with the lag echo | 1.9; 819 | 4.1; 1,639 | 24.1; 0 |
| And the lag timer | 1.8; 1,062 | 4.2; 1,389 | 26.2; 0 |
| Current: also timeouts of two congested round trips, no announcements of refusals, no traversals under congestion | | 5.2; 1,643 | 31.0; 0 |

**The regression is only partly fixed.** The current build is stable at a rate of 38 and collapses at 33, where the previous release was stable at 20. On real sockets and two cores (scale 0.8, one invalid run each) it delivered 22 Mbit/s, and the previous release 83.
When the queue first drains, the gateway admits all waiting flows and all windows refill at once. The queue then grows faster than the round-trip estimates.

Only a larger combination matched the previous release at a rate of 30 (16.7; 1). It also delayed each window's refill by up to 30 s, sent no copies of opens,
spaced keepalives by the round trip, and sent no NAT keepalives. The last is needed behind short-lived NAT mappings. With the others, 3 or 4 instead of 1 of 1,200 runs on slow links failed.
