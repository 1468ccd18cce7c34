# A fast relay in every window

Figures come from `lirra-fleet simulate` at scale 0.31, measured from 25 to 70 s, one run each unless noted. Such a run has about 1,000 probes,
so its p99 varies by about 0.04 times the ideal. "Excess" is the mean time beyond a probe's own ideal, which varies by a few ms.
"Field" is `field.toml` without its regions, whose cells would be too small at this scale.

## The problem

The probe p99 was 1.13 times the ideal on `peak.toml`. On `field.toml` the p50 was 1.26 and the p99 1.22. We traced every packet of 5,230 probes on each workload,
with the probe rate raised and the page rate lowered to keep the load.

| Mean excess, ms | Peak | Field |
|---|---|---|
| Open; its answer; request | 1; 2; 5 | 4; 4; 6 |
| The two TLS messages | | 19; 28 |
| Last read from the origin to the last byte | 49 | 58 |
| Whole probe, if a relay above 9 Mbit/s admits it | 15 | 40 |
| Whole probe, if the window has no such relay (56% and 54%) | 84 | 184 |

We had suspected small packets and the initial rate of an idle session. Small packets were already near their ideal, and the rate was below half of what it could be for only 3% and 11% of the probes.

## Each change, seed 1

| Change | Peak p50 | p99 | Excess | Field p50 | p99 | Excess |
|---|---|---|---|---|---|---|
| None | 1.14 | 1.17 | 48 | 1.21 | 1.11 | 107 |
| Offer one fast relay to a session that has none | 1.15 | 1.12 | 47 | 1.11 | 1.06 | 64 |
| And admit 48 users for initial responses instead of 32 | 1.06 | 1.13 | 19 | 1.10 | 1.06 | 56 |
| And limit its queue to 40 ms for those and 8 ms for other data | 0.99 | 1.07 | -4 | 1.05 | 1.04 | 25 |
| And offer two, with 30 ms and with lower hints for uploads | 0.97 | 1.01 | -13 | 1.00 | 0.98 | -5 |

Offers alone gain nothing on peak traffic, because 60% of the probes then find their fast relay crowded. The other changes were not measured without offers.
Removing only the queue limits from the final code raises the excess from 10 to 37 ms (seed 13).
Offers use the existing message, and the only change on the wire is one bit in the rate hint.

## What failed first

| Version | Result | Fix |
|---|---|---|
| Fast by capacity alone, offered without a bound | On `second-fleet.toml` the servers were collapsed 9% of the time instead of 0.9%, and late segments rose from 31 to 50% | |
| Also at most the mean round-trip time | 14% collapsed | Offers stop near the limit on active users and the share of attachments. A hint keeps other users' acknowledgments and uploads away. Together: 0.8% and 31.5% |
| Senders retired offered relays that were reserved for symmetric NATs | On seed 12, 41% of the probes had no fast relay, and the excess of a full run was 33 ms | Offered members are exempt: 5 ms |
| Redraws retired the fast relay of a user whose bulk data it did not admit | 4.9 and 3.0 lookups and offers per 1,000 users and second (seeds 11, 12) | The fastest offered member stays: 4.3 and 2.6 |
| Every blocked session retried for each 4 ms burst | 566,000 scheduling turns instead of 446,000 | Other data retries after 25 ms: 440,000, with 12 ms of excess instead of 10 |

## Tried and dropped

| Change | Result |
|---|---|
| Always two fast relays, and 64 users | Excess -14 instead of -4 ms, but 10.7 lookups and offers per 1,000 users and second |
| 40 users for initial responses and 19 for other data | 8 to 9 ms more excess, and nearly as many active users |
| Queue limits of 20 and 4 ms | 3 ms less |
| Upload hints at 40% | 3 ms less, uploads 5% slower |
| Messages of up to 7 packets discount a slow relay's backlog, and spread over more paths | 4 ms less on field |
| A session that has waited 0.5 s still respects a fast relay's limit | No effect on the overload peak below |
| No short queue and no reserve while capacity is scarce | That peak fell from 118 to 109 users, but the excess on `load-80.toml` rose from 43 to 58 ms |
| Control frames that are not urgent avoid crowded relays | The peak stayed at 118 users |

## The regression before this work

Reserving public relays for symmetric NATs also took effect on peak traffic, where 80% of the fiber relays are public. Without fast relays, on seed 12:

| | Reserved | Not reserved |
|---|---|---|
| Probe p99; excess | 1.11; 66 ms | 1.07; 44 ms |
| Page p99 | 2.75 s | 1.54 s |
| Fiber utilization | 66% | 85% |

The "before" figures of the next table include that regression.

## Other seeds and workloads, and the costs

| Scenario, seed | p50 before | After | p99 before | After | Other |
|---|---|---|---|---|---|
| `peak`, full length, 11 | 1.24 | 1.05 | 1.12 | 1.05 | Lookups and offers 3.2 to 4.3 per 1,000 users and second |
| `peak`, full length, 12 | 1.20 | 1.03 | 1.10 | 1.04 | 1.5 to 2.6 |
| Field, 12 | 1.34 | 1.06 | 1.13 | 1.02 | Wire ratio 1.212 to 1.206 |
| `probe-200kb`, 13 | 2.27 | 1.88 | 2.22 | 1.45 | Only 259 probes |
| `liars`, 13 | 1.23 | 1.00 | 1.16 | 1.04 | Swallowed bytes 0.010 to 0.011% |
| `load-80`, 12 | 1.35 | 1.14 | 1.20 | 1.19 | Late segments 4.3 to 2.8% |
| `second-fleet`, 13 | 2.22 | 2.29 | 2.13 | 2.24 | **Slightly worse:** late segments 33 to 37%, servers collapsed 0.8 to 1.3%. Seed 1 was unchanged |

- **Offers count as lookups.** They add about 1.1 per 1,000 users and second, which a fiber relay's lifetime of 600 s implies. The directory's own load is unchanged.
- **The margin against herding is smaller.** A fiber relay has about 40 active users instead of 22, and 60 to 70 instead of 33 at the p99. On `herding.toml` none collapses.
  Fiber that collapses above 50 users now does so at least once: the gain is then lost, and streams are 12% slower than before.
- **At the start of `overload.toml`** (scale 0.2) the fiber relays reach 118 active users instead of 42, and are collapsed for 1.2% of the run. We did not find which packets cause that.
  Goodput (78% of capacity) and starved users (0.3%) are unchanged.
  The collapse threshold is 120, so two of the dropped variants escaped it with nearly the same peak. They failed 0.2 to 0.3% of the requests after the overload, as did the old code; the kept one failed 0.02%.

## Result on new seeds

These runs use `c41cf7a`, which also reserves public relays only where they are few. All but the last have their full length.

| Scenario, seed | p99 / ideal | Target | Lookups and offers (limit 3.3) |
|---|---|---|---|
| `peak`, 21 to 25 | 1.06, 1.02, 1.03, 1.05, 1.05 | 1.0: **missed** | 3.6, 2.0, 1.7, 2.7, 2.8 |
| `default-volunteers`, 21 | 1.15 | 1.1: **missed** | 8.0 |
| `upload-heavy`, 21 | 1.14 | 1.1: **missed** | 4.0 |
| `field` with its regions, scale 1, 21 | 1.04, and a p50 of 1.06 | 1.15: met | 4.2 |

One run of `peak.toml` on real sockets, seed 3, gave 1.04 against 1.09 for `327d0ea`. Its page p99 was 1.57 s against 1.39, and its goodput per core 0.81 times as high.
That run preceded both the slower retries and the narrower reservation.
