# The relay window and the three failures at scale

Figures are single `lirra-fleet simulate` runs at scale 0.3 to 0.4 unless noted.

## Idle or dead (`idle-or-dead.toml`)

| Sender | Lookups per user and second, mean and peak | Idle cost |
|---|---|---|
| Naive: replaces each relay after 20 s, 10 candidates per lookup | 0.0123, 0.064 | 691 bytes/s |
| First version: 12 relays, keepalive rotation of 16 s, any recent activity permits a lookup | 0.0036, 0.034 | 175 bytes/s |
| Now: 10 relays, 18 s, a lookup only below 6 relays or after sustained demand | 0.0011, 0.012 | 144 bytes/s |

The design's rule that one missed keepalive probes all paths would have cost an estimated 49 bytes/s, so a miss probes that path and one other.

Few lookups have a price that we had not foreseen: only fresh batches contain new relays, so a tenth of the relays had no attachment while
the rest were full. Busy senders therefore refresh their batch and redraw, and weights favor relays with few attachments and little load.
Halving the busy time between refreshes lowered late stream segments from 2.0% to 0.7%, and raised lookups from 0.0017 to 0.0031. We took the middle.

With all directories down for two minutes, 7 flows broke and 31% of the segments were late. A sender whose lookup fails now asks its gateway for
18 candidates through the session: none broke, and 0.7% were late.

## Liars (`liars.toml`)

| Policy | Bytes swallowed | Eviction p99 |
|---|---|---|
| Weights and eviction by receipts | 2.94% | 109 s |
| Confirmations only, no pooled state | 0.15% | 2.4 s |
| With pooled loss, without exclusion | 0.16% | 1.9 s |
| Default | 0.09% | 1.9 s |

The sender-side window does nearly all of the work. The first loss rule evicted a path whose loss average passed 17%, which 13 tail drops
during slow start achieve; it removed honest relays in 3 of 10 testbed runs. Loss must now outlast six window reductions.

## Herding (`herding.toml`)

The first version of the scenario did not provoke the failure even with naive weights, because a few bulk users filled the fast relays.
It now adds many small requests.

| Fast relays collapse above | Capacity-squared weights, no user limit | Proportional weights, no user limit | Default |
|---|---|---|---|
| 120 users | 21.6% of the time collapsed | 0 | 0 |
| 50 users | | | 3.8% |
| 25 users | 100% | 94% | 34% |

The table used a limit that starts at 44 active users and grows while it binds on a relay that is under 70% utilized. When a relay's rate falls, the gateway tries lower limits
and keeps the first that restores the rate. At 25 users a single cut gave 69%, repeated trials 48%, and rate hints that also divert
uploads and acknowledgments 34%. A relay that is collapsed from its first second is never recognized, because its rate never falls.

A later build was collapsed 8.4% of the time at 50 users. Growing only below 55% utilization gave 3.0%, and starting at 32 as well gave 0.9%, for 3 ms on the mean probe.
Each registration still has to collapse once to learn a lower threshold: 7.3% at 40 users.

### After the fast relays die

| Change, seed 1 | Goodput / offered, 5 to 30 s later | Late segments of the whole run |
|---|---|---|
| None | 0.853 | 26% |
| The gateway offers spare relays to slow sessions, alone | 0.855 | 15% |
| An equal queue for each backlogged session, alone | 0.875 | 15% |
| Both | 0.875 | 8.9% |
| Both, with offers after 1 s and up to 3 Mbit/s | 0.881 | 8.7% |
| Both, and no repair symbols while all reachable relays are busy | Above 0.9 | 5.5% |

We expected unused new relays to be the loss. But the reachable relays were already 94% utilized, so only fewer wire bytes could raise the goodput.
That raises the run's probe p99 from 0.92 to 1.04 s. Offers shorten the recovery after the relays return. They count as lookups; `latency.toml` made none on that seed.

### Weights that did not pay

On `latency.toml`, seeds 1 and 2, none of these moved the mean probe by more than 4 ms: a higher weight for loaded or crowded relays, a tighter share of attachments,
a lower weight for relays under 1 Mbit/s. Believing three times as much of a new relay's own rate gained 7 ms and was rejected, because liars report rates too.
Bursts of 15 ms instead of 25 gained 4 to 5 ms and 3% of p99, which is within its noise, and need more system calls.
Retiring all public relays that a start-up took out of order cost 15 ms. Retiring only those that a faster candidate preceded costs 0 to 3 ms.

## Rescue storms

With real processes on a starved machine, a whole cell lost its paths at once and stayed at 2 of 737 Mbit/s. Each sender attached up to 24
public relays and probed each every 0.7 s, which filled those relays' admission and signal limits. Attaches, renewals, probes and lookups
during a rescue now have budgets, and the time allowed to each further gateway grows. `cell-reconnect.toml` covers a whole cell reconnecting.

## A stall of 44 s

With real processes and all directories down, two users of 3,750 ran out of relays. Nothing answered them, which a sender took for an outage of its own
link, so a pending push was reported only at the 60 s session timeout. Besides the candidates from the gateway, a sender now ends its
session after 8.5 s if it had at most two relays left.

A user who withheld 80% of the acknowledgments raised other users' p99 by 11% without pooled state, and failed that test. Timeouts during an outage did not
shrink windows; now they do, and the figure is -6%. The statistic moves by about 10% between strategies, so part of that change may be chance.

## Relays that return

A redraw retires the relay that delivers least. That can be a blackhole whose verdict is still two seconds away, and it later came back from the
cache and got data, 20 s after its first drop. We found this by reading the code; a directed test then failed in 3 of 3 seeds. Every second path
through a relay now starts on probation.

Probation's own large probes exceeded the probing allowance in 3 of 5,000 random seeds. A short quarantine for retired relays changed nothing and was
reverted. Sending a large probe only after a small one has been answered removed all three. One of those 5,000 seeds (9843) still ends with
a flow that is visibly broken after a gateway pause and an address change with no public relay, where the test expects success.

## Growth of a busy window

One 30 MB transfer over relays of 2 Mbit/s had become slower than at the baseline: 25.1 to 26.0 against 27.3 to 27.7 Mbit/s in virtual time. The steady rate was the same.
The smaller base window, 10 instead of 12, needed two more seconds to reach 16. Adding two relays per busy second gives 26.4 to 27.8 Mbit/s.
In `latency` at scale 0.5, seeds 11 to 13, the probe p99 went from 0.861, 0.861 and 0.887 s to 0.878, 0.852 and 0.887 s, with the same lookup rates.

## Honest relays evicted after an address change

New seeds of `TestAddressChangeBreaksNoFlow/upload` failed 14 of 200 times. We first suspected that a rescue renews too few public relays. A trace showed another cause:
the sender learned its new address 0.46 s before it noticed the outage, and sent eight introductions into the session, which had no working path. They then counted as sent,
so those relays kept the old address until the gateway evicted them as blackholes.

The end of a rescue now repeats the introduction to every attached relay that last reported another address. None of the 200 seeds fails.
`TestAddressChangeRestoresEveryAttachment` varies the time of the change and waits for all verdicts: 40 of 200 runs failed before, and none now.

## A redraw before the gateway's verdict

`TestBlackholeIsFlaggedWithinThreeSeconds/to_user` failed on 7 of 150 seeds. A relay that drops only the gateway's packets looks healthy to the sender and delivers least, so a redraw retired it without quarantine.

| Option | Outcome |
|---|---|
| Skip members that have recently fallen silent | Not built: it misses relays that drop only large packets, and delays the redraw of unused ones |
| The gateway answers the retirement of a suspect path with a verdict | Not built: it would flag honest relays before their probes |
| The sender requests the retirement, and the gateway closes the path only if it is healthy | Chosen. None of the 150 seeds fails, for one more round trip |

Two other tests had failed on one seed each. `TestAttachTimeoutGrowsWithRoundTripTime` had no attach to measure, and can kill no member at all; it now kills at least one.
The gap of 335 ms in `TestPauseOfBusiestRelay/upload` did not recur at `1cffdb8` on 600 seeds from 3008000. At `5b6d38d` one of 2,000 fails, 3009891, with 362 ms.
There the paused path had a smoothed round trip of 82 ms and a deviation of 37 ms on a link of 12 ms, so it became suspect only after 332 ms. That is not fixed.

## Stale candidates

Flows of users behind a symmetric NAT broke on machines as the fastest relays returned ([launch-size.md](launch-size.md)). Simulations of that fault at scales 0.33 and 0.5 broke none, so we replaced
all relays outside an idle user's window and then killed its members (`churn_test.go`). That showed three defects. We do not know which of them, if any, the machines met.

| Defect | Change | Before | After |
|---|---|---|---|
| A rescue spent its 16 attaches on dead candidates, and then tried one fresh candidate per 2 s | The first batch of a rescue renews the budget | With 50% blackholes, the flow broke on 12 of 150 seeds | 0 |
| Four blackholes in the cache answer and do not deliver. That counted as a gateway fault, which suspends lookups for 12 to 24 s | Only if a member from before the outage answers too | The flow broke on 29 of 40 seeds | 0 |
| A window with one relay waited for every cached candidate to time out, and then up to 10 s | With three members, one timeout causes the lookup. Its jitter is 2 s per member | First fresh relay after 24 to 34 s | 8 to 14 s |

A fresh batch looked like proof that the gateway lives, but a directory serves a table for 3 minutes. That rule was dropped before any run.

A test with real sockets found a fourth: a lookup ignored a member that it listed at a new address. When all nine relays of a cell moved, the flow broke on 4 of 4 seeds, and now on none of 20.

## Lookups with slow relays

These runs use `launch-quarter-rate.toml` at scale 0.5, with the fiber relays killed from second 150 to 210. Over half of the steady lookups were offers, because few sessions reach 2 Mbit/s there.

| Change | Seeds | Steady lookups per 1,000 users and second | Steady probe p99 / ideal | Failed requests during the loss, % |
|---|---|---|---|---|
| None | 1 to 3 | 3.6, 3.5, 3.1 | 1.52, 1.55, 1.35 | 1.1, 0.6, 2.0 |
| An offer postpones the refresh | 1 | 3.2 | 1.41 | 1.2 |
| That, and fewer offers as a backlog ages | 1 to 3 | 2.8, 2.8, 2.5 | 1.39, 1.52, 1.39 | 1.5, 0.8, 1.8 |
| A redraw every 8 busy seconds instead of 2 | 1 | 3.4 | 1.49 | 1.2 |
| No accusation against a relay with delayed heartbeats | 1 to 3 | 3.5, 3.6, 3.1 | 1.58, 1.68, 1.42 | 1.3, 0.5, 1.6 |
| None | 11 to 13 | 7.2, 2.3, 3.1 | 1.75, 1.42, 1.41 | 1.6, 0.2, 2.0 |
| Offers below the capacity of four average relays, which postpone the refresh | 11 to 13 | 6.4, 1.9, 2.8 | 1.88, 1.45, 1.45 | 1.8, 0.4, 1.9 |
| Offers below that of three (chosen) | 11 to 13 | 6.7, 1.5, 2.1 | 1.73, 1.45, 1.39 | 1.9, 0.4, 1.9 |
| Below that of two, but 2 Mbit/s in a busy cell | 11 to 13 | 6.9, 1.2, 1.7 | 1.60, 1.42, 1.48 | 1.7, 0.4, 1.8 |

The last row needs a second rule. Seed 11 is short of capacity before the fault, and stays above the limit of 3.3 in every variant. Fewer lookups may cost about 0.2 points of failures during the loss.

No change to the window reduced those failures. In seed 1 they are timeouts of pages and streams, and the requests behind them, and 23% belong to the 21% of users behind a symmetric NAT.
Public and cone relays carry 91 to 97% of their estimated capacity, or more, from 20 s into the loss. Only relays behind a symmetric NAT have room, and 5% of the users can reach them.

## Users who return to a restarted gateway

With four gateways at a quarter of the rate, flows broke about 30 s after one restarted. Its cell had received the other cells' least used relays, which are the slowest: 9 public ones had 1.3 Mbit/s together.
Every returning user starts with public relays. They overloaded them, the gateway excluded half of them as blackholes, and users behind a symmetric NAT had nothing left.

The table covers the minute after the restart, at scale 0.8.

| Change | Runs | Runs with broken flows | Probe p99 / ideal | Peak lookups per user and second |
|---|---|---|---|---|
| None | 6 | 2 | 2.7 to 28 | 0.047 to 0.118 |
| A moving user attaches one relay at a time | 3 | 2 | 2.4 to 9.9 | 0.036 to 0.058 |
| A user moves only once six relays deliver | 3 | 1 | 1.8 to 6.5 | 0.085 to 0.097 |
| Both | 3 | 0 | 1.7 to 2.6 | 0.034 to 0.068 |
| Relays move in random order | 6 | 0 | 1.7 to 2.3 | 0.034 to 0.073 |
| That with both changes to the sender | 6 | 0 | 1.7 to 2.4 | 0.034 to 0.044 |
| Random order, but the busiest relays last | 6 | 0 | 1.7 to 4.5 | 0.032 to 0.091 |
| That, and users return in proportion to the cell's relays (chosen) | 6 | 1, with one flow | 1.5 to 2.3 | 0.019 to 0.033 |

In three longer runs, the old order broke 0.05 to 0.49% of the flows in that minute, and both random orders at most 0.02%. A fully random order also takes fiber relays from the cells that keep the open flows:
in the worst run, 32% of the later stream segments were late, against 5% with the busiest relays last and 2% with the old order. The slower return takes 30 instead of 25 s in `TestRestartedGatewayRegainsRelaysAndUsers`.

A few slow public relays can still be overloaded for longer than a session waits, and the gateway still excludes honest relays that are overloaded.
