# The placement's targets, and what bounds the two that it misses

## Method

[prototypes/placement-targets.toml](prototypes/placement-targets.toml) runs with the test of [prototypes/request-log.diff](prototypes/request-log.diff). A quarter of the gateways become slow at second 20, one other dies from 80 to 100, and the fiber relays from 115 to 130.
Cells of 80 relays are scale 0.64 with eight gateways and seed 1131. Cells of 350 are scale 1.4 with four gateways and seed 1132, and end at second 80. The healthy fleets have the same seeds. **Each column is one run**, with 1,500 and 3,200 probes in its steady window.

| Measure | Cells of 80 | Of 350 | Target |
|---|---|---|---|
| Probe p99 from 30 to 60 s after the onset, over a healthy fleet's | 0.92 / 0.92 s = 1.00 | 0.94 / 0.90 s = 1.04 | 1.05 |
| Probes at the slow gateways then, of their share | 0.3% | 0.5% | 5% |
| Lookups per second then, scaled to 150,000 users | 283 | 153 | 1,400; 500 |
| The most in 10 s, which is while those users leave | **3,460** | 3,140 | 2,500 |
| Failed requests without the fiber relays; from 20 s after their return | 0; 0 | | 0.1%; 0.05% |
| Probe p99 in the 10 s after the death | **1.55 s** | | 1.3 s |
| Relays of the restarted gateway after 15 s | 71 | | 60 |

The first two rows are better than [the earlier ones](slow-machines.md#the-placements-targets) **because of the method**. There the gateways were slow from second 0, when the load had yet to build up, so their rates started 10 to 15 s after the onset.
With that method, seed 1101 at `88884f97` left 27% of their share at the slow gateways.

On real processes, `gateway-slow.toml --scale 0.32 --gateways 4` with seed 1151 was valid and passed: 0.02% of the requests failed, no flow broke, the p99 was 1.16 s or 1.41 times the ideal, and lookups scaled to 17 per second. No healthy fleet ran beside it.
`users-far-from-relays.toml` passed seeds 1161 and 1162 with a p99 of 1.73 and 1.21 s, against 1.70 and 1.25 s at `88884f97`.

## Lookups while users leave

A fleet of this size may redirect 200 users per second, which is harmless and scales to 12,500. Without that floor it has the budget of the launch size, 1.5% of its users.
That ablation still had 2,950 lookups, and so found a bug: gateways that became slow together counted each other only below half of their weight, and until then each used the whole budget.

| Cells of 80 | Most lookups in 10 s | Share of the slow gateways from 30 s on | p99 over a healthy fleet's: from 30 s on; from 35 s on |
|---|---|---|---|
| With the floor, before the fix | 3,460 | 0.3% | 1.00 |
| The launch size's budget, before the fix | 2,950 | 0.8% | 0.98 |
| **The same after it** | 2,290 | 3.0% | **1.11**; 1.02 |

At launch size, these two targets thus exclude each other by a few seconds. A quarter of 150,000 users need 15 s at 2,500 lookups per second, and [the weight waits](stable-weights.md) 16 to 19 s before it falls.
[Moves without a lookup](failover-without-lookups.md#moving-the-users-of-a-slow-gateway-to-their-standbys) would be faster, but congested a shared link.

## The p99 after a death

One gateway of four dies, at scale 0.32 on seeds 1141 to 1145, with 1,258 probes in the next 10 s. The last two rows ran on a later commit.

| Variant | Pooled p99 (range of the seeds) |
|---|---|
| `88884f97` | 1.64 s (1.33 to 2.16) |
| Only an unanswered request counts as the user's own outage (kept) | 1.67 s (1.37 to 2.15) |
| Also [a switch as soon as the standby delivers](prototypes/switch-before-the-outage.diff), without the 0.6 s of the outage | 1.69 s (1.20 to 2.20) |
| A later commit with the kept change | 1.53 s (1.18 to 2.20) |
| Also [a handshake through every relay that answers](prototypes/handshake-copies.diff) | 1.56 s (1.18 to 1.96) |

**None of them changes the p99.** We had expected the wait for the outage to matter, because it delays the typical failover by 0.2 s. But the slowest probes are those of users with long round trips, whose standby is ready only after the outage has started.
They wait two round trips for the open, three for the attach, the handshake and the probe, and then need a request's four to five on a new window. At a round trip of 0.15 s that is 1.4 to 1.5 s without any loss.
Only a standby that is already connected removes those steps. [It reached 1.19 s](failover-without-lookups.md#options), for twice the sessions and 76% more attaches at all times. The early switch also changed the source address after a gateway's pause of 0.55 s.

The kept change concerns 4% of the failovers. A session without credit sent its first address request 250 ms late, that silence counted as a fault of the user's link, and the sender gave the dead gateway 0.5 to 1.4 s more.
