# Scenarios that regressed after `327d0ea`

Figures are single runs of `lirra-fleet simulate --scale 0.3 --seed 1` unless noted. Only the last section has changes that were adopted.

## The sweep

We ran the files in `scenarios/` and `scenarios/hostile/`, except the 15-minute, soak and multi-machine ones, at `3eadf41` or `0fc4b60`. These fail a promise or a derived criterion:

| Scenario | Measure (limit) | `327d0ea` | Sweep |
|---|---|---|---|
| `gateway-starved` | **Longest stall (10 s)** | Passes | **12.5 s** |
| `flash-crowd` | Probe p99 (7 s); mean and peak lookups (0.0033, 0.033) | 6.96 s; both pass | 7.10 s; 0.011, 0.076 |
| `idle-or-dead` | Overhead (150 B/s); peak lookups | 144; passes | 158; 0.058 |
| `gateway-paused` | Broken flows (0) | 0 | 3, all idle flows of one colluding user |
| `gateway-partitioned` | Broken flows | Not run | 0.04% |
| `gateway-restarted` | Broken flows, two criteria | Passes | 0.06%, 0.08% |
| `herding` | Goodput without fiber (90%) | 88.7% | 87.6% |
| `few-public-relays` | Failed requests (0.1%); broken flows (0.01%) | 34%; 25% | 0.11%; 0.08% |
| `overload`, `upload-overload` | Goodput (75%) | Not run | 74.0%; 71.1%, with 2.04% starved |
| `own-bulk` | p95 (0.22 s) | 0.28 s | 0.26 s |
| `region-lost-ipv4` | Failed requests, two criteria | Not run | 1.6%, 3.5% |
| `hostile/start-time` | Swallowed bytes | Not run | 0.56% |

In the stall, an upload had no progress from 74.85 s, while its gateway ran only from 80.9 to 81.2 s. The reset at 87.3 s implies that the sender's timer restarted at 78.8 s.
Our first guess was a confirmed duplicate, but `getProgressTime` already excludes resends. The remaining suspect, not verified, is `canPostponeWrite`, with which a gateway confirms bytes before it writes them.

Two new combinations of field conditions kept every promise. `second-fleet` with regions, TLS, cross traffic, varying links and 30% fewer users failed no request (p99 1.63 times the ideal).
`field` with a 260 ms region link and slow shared user links failed 0.05%, and just missed 1.15.

## Ablations at `d89015f`

| `second-fleet` | Probe p50 (s) | p99 / ideal | Stream p99 (s) | Failed (%) | Wire ratio |
|---|---|---|---|---|---|
| `327d0ea` | 0.75 | 1.93 | 3.5 | 0.02 | 1.297 |
| `3eadf41` | 0.84 | 2.25 | 10.1 | 0.06 | 1.319 |
| `d89015f` | 0.83 | 2.08 | 8.3 | 0.05 | 1.312 |
| No fast relays | 0.85 | 2.77 | Infinite | 0.86 | 1.300 |
| Idle delay does not mark a link as shared | 0.82 | 2.10 | 6.6 | 0.02 | 1.314 |
| Twice the access link's in-flight limit | 0.83 | 2.46 | 11.1 | 0.07 | 1.316 |
| A queue counts as empty up to 25 ms | 0.83 | 2.20 | 5.9 | 0.20 | 1.315 |
| No pacer for the gateway's link | 0.83 | 2.12 | 4.8 | 0.07 | 1.313 |
| No reaction to access link overflows | 0.80 | 1.95 | 5.3 | 0.06 | 1.319 |
| Less sender redundancy, and no repair of later responses | 0.78 | 2.12 | 4.5 | 0.14 | 1.302 |
| Seed 2: `d89015f` | 0.82 | 2.08 | 6.6 | 0.06 | 1.327 |
| Seed 2: less sender redundancy | 0.80 | 1.93 | 5.4 | 0.004 | 1.316 |

"Less sender redundancy" sends repair symbols only for a flow's first message, and no copies after the initial exchanges.

- The failed fraction varies tenfold between unrelated changes, so one run cannot attribute it.
- The DSL and server relays run at about 90%, and the senders' redundant bytes rose from 66 to 112 MB. Reducing them is the best lead. It left the p99 of `field` unchanged (seed 2), and together with no repair of later responses it raised `overload` from 74.0% (`3eadf41`) to 74.7%. It was not measured on lossy or shared user links, where that redundancy matters most.
- We suspected fast relays on `second-fleet`, but removing them was worst.
- Fast relays do cause the excess lookups, since their offers count as lookups. Without them `flash-crowd` passes every criterion (6.89 s instead of 7.69 s), and `idle-or-dead` passes its lookup limits. The next thing to try is to offer them only to sessions that open flows repeatedly.
- They explain neither `herding` (87.6% without them) nor the idle overhead (161 B/s either way).

## Repeated at `81d8040`

| Scenario | Result |
|---|---|
| `gateway-starved`, seeds 1 to 3 | Passes. No change addressed the stall, so it is rare and not fixed. `0fc4b60` has it |
| `gateway-paused`, `gateway-restarted` | Pass |
| `flash-crowd` | 7.54 s; lookups 0.009 and 0.075 |
| `idle-or-dead` | 161 B/s; peak lookups 0.059 |
| `own-bulk` | 0.26 s |
| `peak` | Passes, with a p99 of 1.05 times the ideal |

## Later changes

Each row includes those above it. They ran while other changes to the transport were merged, so small differences cannot be attributed.

| Change | `flash-crowd`: p99 (s); mean and peak lookups | `idle-or-dead`: bytes/s; peak lookups |
|---|---|---|
| None (`6f7d163`) | 7.10; 0.0111, 0.076 | 158; 0.058 |
| Fast relays are offered to 2% of the users per second, and only for an open since the last scarcity (`47a9b29`) | 6.89; **0.00332**, 0.025 | 163; 0.022 |
| An idle window shrinks to 8 (`b88799e`) | At scale 1: **8.25**; **0.00344**, 0.022 | 142; 0.023 |
| Not merged: the open must precede the previous status ([refill-by-load.diff](prototypes/refill-by-load.diff)) | 6.96; 0.00299, 0.023 | Not run |

- Offering only to repeated opens was rejected without a run: a user of `flash-crowd` opens about as often as one of `peak`. Only the cell's scarcity tells them apart.
- A trace of idle users showed 13% more attaches than at `327d0ea`, more introductions and larger acknowledgments. The smaller idle window compensates for these and does not remove them. The p99 of `peak` was 1.05 times the ideal before and 1.06 after.
- Over 450 s of `peak`, busy senders' refreshes cause about 0.0022 lookups per user and second, and offers 0.0011. We had blamed only the offers.
- `hostile/start-time` swallows 0.29% at `327d0ea`, 0.56% at `6f7d163` and 0.49% without offers of fast relays. The cause of the rest is unknown.
- With the prototype, `gateway-partitioned`, `gateway-killed` and `second-fleet` (0.07% failed) passed their derived criteria, and `herding` reached 87.9%. No change addressed the first or the third.

### Ablations of the sender

| Removed | Result |
|---|---|
| A busy sender's refresh | Bulk downloads on `peak` fall from 4.2 to 2.7 Mbit/s, and the page p99 rises from 2.0 to 3.3 s |
| Four redraws after a refresh | Bulk downloads fall from 4.3 to 4.0 Mbit/s |
| `isSampleFresh`; waiting for a sign of the link | Each fails `TestSenderConnectsAtRoundTripTimeOfSeconds` |
| `repeatLostIntroductions`; `HandleAddressChange` | Each fails tests of address changes |
| The shorter timeout after a lost session | `TestFailoverAtLongRoundTrips` fails |
| Suspending lookups during a gateway's fault | `TestFailoverCostsOneSpreadDirectoryRequestPerUser` fails |
| `isReconnectUnanswered`, with retrying dead relays from a small cell's cache | 3 failures in about 5,100 runs of outage tests, against 2. All are `TestIdleFlowSurvivesSystemSuspend`. Starvation on real sockets, for which the first exists, was not run |
| `shortLookupInterval`, `LookupBackoff`, `estimateRTTWithoutUDP`, `MessageSaturated` | No system test fails. Their own cases were not measured |

Nothing was deleted. The last two rows are the candidates.
