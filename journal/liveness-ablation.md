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
| Lag timer; lag echo; jitter of recovery probes | None | Deleted |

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
