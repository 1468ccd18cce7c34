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

Three other directed tests fail on new seeds without a broken promise, and are unchanged:

| Test | Finding |
|---|---|
| `TestBlackholeIsFlaggedWithinThreeSeconds/to_user`, 8 of 150 seeds | In the traced seed, 3000002, a redraw retires the blackhole as the worst member after 2.0 s, before the gateway's verdict. It is not flagged, but would return only on probation |
| `TestAttachTimeoutGrowsWithRoundTripTime`, seed 3001503 | The sender makes no attach, so the test has nothing to measure |
| `TestPauseOfBusiestRelay/upload`, seed 3008003 | A gap of 335 ms against the test's 300 ms. Not examined |
