# Which scheduler and redundancy rules are needed

The scheduler had gained one rule per observed case, and few had been measured alone.

## Method

A run varies more between equivalent builds than most rules gain, so single removals show nothing. We used a factorial design instead: 31 temporary switches at `6f7d163`, a Hadamard matrix of 32 runs on seed 1, and its
complement on seed 2. Each effect thus compares 32 runs with 32 others. The scenarios ran in virtual time at scale 0.12, shortened to about 55 s; `own-bulk` had its full length and scale 0.5.
The standard error is 1.5 times the median absolute effect. Cells show the change in percent **when the rule is removed**, bold beyond two standard errors. About one cell in twenty is bold by chance.

At this scale `second-fleet` and `default-volunteers` tip into overload in some runs, and their latency has a standard error of 4 to 30%. The table gives only their wire bytes, so they are weak evidence for the deletions.

| Removed | Peak: probe mean | page p99 | wire | Field: probe mean | chat p99 | Second fleet: wire | Default volunteers: wire | Upload-heavy: probe mean | Own upload: p95 | Overload: goodput | probe mean | chat p95 | Upload overload: goodput | Decision |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Standard error | 0.09 | 0.98 | 0.04 | 0.47 | 3.05 | 0.54 | 0.23 | 0.15 | 1.17 | 0.60 | 0.76 | 3.61 | 0.35 | |
| Penalty for a path with a late packet | +0.0 | **-2.9** | +0.1 | -0.4 | -2.7 | -0.1 | +0.2 | +0.0 | +1.3 | -0.4 | -1.3 | -1.2 | +0.5 | Deleted |
| Late repair symbols are dropped | -0.1 | +1.4 | +0.0 | -0.2 | -0.3 | +0.4 | +0.1 | +0.0 | -0.7 | +0.1 | -0.9 | -1.7 | -0.1 | Deleted |
| Slower paths as a backlog ages | +0.2 | -0.3 | +0.0 | +0.3 | +2.7 | +0.6 | +0.4 | -0.0 | +0.1 | +0.4 | +0.4 | -4.3 | -0.5 | Deleted |
| Pooled loss in a path's rank | +0.0 | -1.6 | +0.0 | +0.2 | +0.1 | -0.0 | +0.3 | +0.1 | -0.3 | +0.6 | -1.1 | -2.4 | +0.2 | Deleted |
| Plan wait counts from the message | +0.1 | -1.9 | +0.0 | -0.4 | -1.4 | +0.0 | -0.0 | +0.2 | **+2.4** | +0.0 | -0.5 | +1.2 | -0.4 | Deleted |
| Relay rate in a small packet's rank | +0.0 | -1.4 | **+0.1** | +0.4 | +2.0 | +0.6 | +0.0 | +0.1 | +0.3 | -0.1 | -0.1 | -2.2 | -0.0 | Deleted |
| Smaller reads among many flows | -0.0 | +0.7 | +0.0 | -0.3 | -1.6 | +0.5 | -0.1 | **+0.3** | +1.8 | +0.1 | -0.4 | +1.8 | +0.1 | Deleted |
| No repair in a backlogged session | **+0.2** | +0.1 | +0.1 | -0.2 | +1.0 | -0.0 | +0.2 | -0.1 | -0.7 | +0.8 | -1.3 | -2.5 | +0.0 | Deleted |
| Copy of a tail's resend | -0.0 | -1.0 | **-0.4** | -0.5 | -0.5 | **-1.2** | **-0.8** | -0.0 | +0.3 | +0.2 | -0.5 | +0.3 | +0.5 | Deleted |
| Budget reserved from repair | +0.1 | +0.3 | +0.0 | -0.1 | -1.7 | +0.7 | **+0.5** | -0.0 | -0.9 | -0.3 | -0.3 | +5.1 | +0.0 | Deleted |
| Repair of requests | -0.1 | -0.7 | **-0.2** | +0.6 | -6.0 | **-2.5** | +0.0 | -0.2 | -1.9 | -0.4 | +1.1 | +6.2 | +0.4 | Only up to 8 KiB |
| Short turns among many flows | +0.0 | -0.6 | +0.0 | -0.4 | -2.4 | -0.6 | +0.0 | **-0.3** | -0.4 | +0.6 | +0.1 | -4.8 | +0.1 | Deleted |
| Larger path window for short messages | -0.1 | **-2.0** | -0.0 | -0.2 | +2.4 | +0.1 | **-0.5** | -0.1 | -0.7 | +0.2 | -0.2 | -4.0 | +0.2 | Deleted |
| Weight falls with delivery to the fourth power | -0.2 | -0.2 | +0.0 | -0.1 | +2.6 | -0.5 | -0.2 | +0.1 | -0.4 | -0.8 | +0.8 | +3.5 | -0.2 | Now the first power |
| A waiting session may queue more | **-0.2** | +0.0 | +0.0 | -0.6 | **+12.0** | -0.4 | -0.0 | -0.2 | -1.3 | -0.2 | -0.5 | **+33.2** | **+1.3** | Kept |
| A waiting session retries less often | -0.0 | +0.3 | +0.0 | -0.2 | -2.0 | -0.1 | +0.0 | +0.1 | **-2.9** | -0.3 | +0.4 | -2.5 | -0.5 | Kept: 4 to 11% fewer scheduling turns |
| Hint that a fast relay is crowded | **+0.2** | +0.0 | **-0.1** | **+1.0** | +3.9 | +0.4 | -0.3 | **+1.0** | -1.8 | -0.2 | +0.3 | -1.7 | -0.5 | Kept: it trades 5% of upload speed for probes |
| Crowding is ignored after 0.5 s | +0.1 | -1.0 | +0.0 | +0.5 | +0.6 | -0.3 | -0.4 | -0.0 | +1.6 | **+1.2** | **-4.7** | -5.6 | -0.3 | Kept: `TestSaturatedCellAdmitsLightUser` |
| Turns for bulk flows among short ones | +0.1 | +0.8 | +0.0 | -0.7 | +1.0 | +0.3 | -0.2 | +0.1 | -1.2 | +0.7 | -0.5 | **-9.6** | -0.1 | Kept: `TestShortFlowsDoNotStarveBulkFlow` |
| 25 ms between retries on a fast relay | -0.0 | **-6.8** | -0.1 | -0.0 | +0.9 | -0.1 | +0.0 | -0.1 | **-3.2** | +0.5 | -1.1 | +0.6 | +0.3 | Kept: 22% fewer turns, for a page p99 7% higher |
| Copy of a later request | -0.2 | +0.0 | **-0.2** | -0.6 | **+8.8** | -0.1 | **-0.5** | -0.2 | +2.1 | +0.7 | -0.3 | -1.7 | -0.1 | Kept: small requests on `field` |
| Early resends only while late packets are lost | +0.1 | +1.0 | **+0.2** | -0.1 | -3.8 | +0.8 | **+0.5** | -0.0 | -0.4 | -1.2 | +0.9 | +6.2 | -0.2 | Kept |
| Loss raises a path's expected delay | -0.2 | +0.7 | -0.1 | **-1.0** | -0.0 | +0.3 | -0.1 | -0.1 | -0.4 | -0.2 | +1.4 | -1.6 | -0.1 | Kept: see below |
| Budget of priority per session | +0.0 | -0.2 | -0.0 | -0.6 | +1.3 | -0.3 | +0.1 | +0.1 | +0.9 | +0.2 | +0.3 | +1.8 | +0.3 | Kept: see below |
| No copies of refusals and refused opens | +0.0 | +0.0 | -0.0 | +0.2 | +0.8 | -0.1 | +0.0 | +0.1 | +0.6 | **-2.3** | **+1.7** | +5.9 | **-1.2** | Kept, merged |
| More repair behind other traffic | +0.0 | -0.1 | +0.0 | +0.3 | +0.7 | +0.3 | -0.0 | +0.0 | -0.4 | -0.2 | -1.2 | +1.0 | -0.5 | Kept: not exercised here |
| Repair of a sole later response | +0.1 | +0.6 | -0.0 | -0.1 | +3.8 | +0.2 | -0.3 | +0.0 | -0.8 | +0.7 | +0.6 | -2.4 | +0.1 | Kept: not exercised here |
| Fourth copy of an open | +0.2 | -0.1 | -0.0 | -0.5 | -1.2 | +0.8 | -0.4 | +0.2 | +0.1 | -0.4 | +0.1 | +2.0 | +0.2 | Kept |
| One more symbol per 12 packets | +0.2 | -0.0 | **-0.5** | -0.2 | **-6.5** | -0.7 | **-0.5** | **+0.5** | -0.6 | **+1.3** | **+14.2** | -2.8 | +0.6 | Kept |
| Third copy of an initial message | +0.1 | -1.0 | **-0.5** | **-2.2** | -3.9 | **-1.1** | **-0.8** | +0.1 | +1.5 | +0.7 | -1.0 | +0.6 | +0.5 | Kept: see below |
| Bound on a warm start | **-0.2** | -1.5 | -0.0 | +0.1 | +2.9 | +0.4 | -0.1 | -0.1 | +1.1 | +0.3 | +0.2 | -3.8 | +0.0 | Kept: [hostile relays](hostile-strategies.md) |

Not ablated: the plan itself and its 30 ms wait, the fair queue delay, the queue limits and the reserve of fast relays ([earlier figures](tail-latency.md), [and here](fast-relays.md)),
and the input lag, admission and flow memory, whose limits these scenarios do not reach.

## Checks of the combination

| Question | Result |
|---|---|
| The system tests with 26 rules removed | Four fail. Two need the rules that the table names. `TestRequestsBesideTCPTakeAboutTwoRoundTrips` fails only for the combination, and one seed of `TestHostileUserDoesNotDelayOthers` changes with three unrelated switches |
| Loss in the expected delay and pooled loss, on `hostile/mixed-lossy`, seeds 1 and 2 | Without both, 0.42 and 0.14% of the bytes are swallowed instead of 0.18 and 0.10%. On `hostile/fraction-20` it is the reverse: 0.09 and 0.10% instead of 0.20 and 0.15%. We kept the first rule, and did not measure the second alone there |
| Budget of priority, on `hostile-users-short-requests` | Without it, the mean probe takes 469 and 440 ms instead of 440 and 391 ms |
| The tail | Our first combination also removed the third copy, and the slowest 1% of the probes took 3 to 15% longer. Means and p95 had hidden that |

A second design had seven factors, six seeds and three times the probes. Its measure is the mean of the quantiles from p96 to p99.6, relative to the ideal.

| Removed | Tail (%) | Wire bytes (%) |
|---|---|---|
| Third copy | **+1.0** ± 0.3 | -0.50 |
| Copy of a resend | -0.1 ± 0.4 | -0.39 |
| Relay rate in the rank | -0.3 ± 0.2 | +0.03 |
| Late-packet penalty | -0.3 ± 0.4 | +0.11 |
| Larger window, and the plan wait from the message | +0.1 ± 0.4 | 0 |
| Pooled loss, and the fourth power | -0.2 ± 0.3 | +0.01 |
| Five other deleted rules | -0.3 ± 0.2 | +0.19 |

**The rules were short.** The deletions removed 50 lines net, and the changes for [overload](overload.md#redundancy-and-slow-relays) added about as many, tests included.
At `7f2e08b`, `transport`, `sender` and `sender/window` have 10,444 lines and 270 constants, against 7,716 and 222 at `327d0ea`. That counts files without tests, and package-level constants without enumerations and strings.
The size target is missed. `deadcode`, `unused` and a search for repeated blocks found nothing to remove in these packages.

## Two faults that the deletions exposed

`TestGoodputRecoversAfterASuspend` already failed 5 of 60 download seeds, none of them in CI. After a clock step, paths calibrated their new base delay against the first path's own queue, and stayed at the minimum window.
Others kept the old offset in their forward delay. With both fixed, 3 of 300 runs fail (download seeds 68 and 78, upload seed 8). In seed 68 three paths got no bulk data before the second fix; we did not trace it again.

One of 80 runs of `TestOverloadDropsDatagramsInsteadOfQueueing` took its own first queue for other traffic, and competed with it for 2 s. It passes at `aaa5793`, but **no change addressed that**.
The same false verdict causes the slow requests beside an upload in some seeds of `own-bulk.toml`.

## Full-length runs

Scale 0.3, seed 1, directly before and after the deletions and the overload changes: the probe p99 is 1.27 and 1.28 times the ideal on `default-volunteers`, and 1.19 and 1.20 on `upload-heavy`. Neither target is nearer.

### Second fleet

**This scenario sometimes collapses, and we did not find the cause.** Failed requests at scale 0.3:

| Build | Seed 1 | Seed 2 |
|---|---|---|
| `6f7d163` | 0.06% | |
| That with only the [jitter change](pooled-relay-state.md#delay-that-all-relays-share) | 0.06% | |
| Also the first changes to rate control, traversal and flow buffers | 2.2% | |
| That with a first form of the deletions | 0.23% | |
| A later tree, directly before the deletions | **60%** | 0.01% |
| Directly after them and the overload changes | 0.01% | 0.02% |
| `7f2e08b` | **9.2%** | |
| `f972a45` | 0.07% | **19%**; seed 3: **1.7%** |

The collapse occurs with and without the deletions. No flow broke in any of these runs. The earlier builds in [the sweep](scenario-regressions.md) stayed below 1%, so this is probably a regression. The jitter change leaves seed 1 unchanged. The changes to the relays' rate estimates are the next to test.

The cause was [a false limit of the gateway's link](gateway-link-trial.md).

## One deletion was wrong

No ablated scenario has only slow relays. Without `getOverflowLag`, linkstress's `poor-relays` fell from about 0.9 to 0.17 to 0.25 times CUBIC, so the rule is restored: 0.84, 0.87 and 0.92.

That also removed the rule that counted a path's transmission time against `maxBulkLag`, and its unit test. With both rules `poor-relays` reached 0.83 to 0.94,
but seed 1 of `TestBackloggedSymmetricUserTraversesBelowTheRateThreshold` timed out, and seed 12 of `TestRateDropBehindDeepQueuesBreaksNoFlow` broke a flow.
The second test fails about 3 of 100 seeds in other builds too, so its passing seeds are no proof of a margin.
