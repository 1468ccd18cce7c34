# known-23: full-size probes reached a blackhole after the eviction bound (fixed in part)

**Found by** a sweep of seeds: six runs of the degraded gateway tests exceeded the allowance.

**Causes.** A full-size probe that left just before the lease's end arrived after the 15 s, because the one-way delay was over 3 s.
And a path that ended in an outage was not charged for the gateway's large packets, because no path report had listed them.

**Fix.** A probe is small once the lease ends within a round trip. A path that ends in an outage with a large unvalidated packet is charged as if the gateway had listed it.

**Cost.** Such a relay can be revalidated up to 11 s after the path's end, instead of 11 s after the sender's last large packet.

**Tests.** `TestProbeIsSmallIfItsLeaseEndsWithinARoundTrip`, `TestPathThatEndsInAnOutageIsChargedForTheGatewaysPackets`, and the six seeds.
The four tests pass 1,000 new seeds each, which proves little: one run in 20,000 had failed.

## Eight more seeds

Later sweeps found eight more, with four causes.

| Seeds | Cause | State |
|---|---|---|
| `TestRandomFaults` 80004122, 80004278, 80008236 | The check was wrong. The relay paused for over 10 s, and the check timed packets when the relay read them. They had arrived within 7 s of the first drop | It now uses their arrival |
| `TestDegradedGatewayWithBlackholes` 70002544, 80016742; `...WithLowSizeThresholds` 80010913 | At a measured round trip above 4 s, acknowledgments, progress frames and echoes left up to a lease age of 12 s | Fixed |
| `...WithLowSizeThresholds` 80003530 | A full-size probe left at a lease age of 10.6 s, 50 ms after the delay had risen by 4.6 s | Fixed while a path is healthy |
| `...WithLocalOutages` 60000538 | The last large packet had an unmeasured delay of 4.4 s, so the allowance had not refilled 11 s later | Open |

**Fix.** `getArrivalAge` is the lease's age plus the round trip, or plus 3 s if that is more. From 15 s, acknowledgments and progress frames stop, and echoes keep to 150 bytes/s.
From 12 s, probes are small while a path is healthy.

**Measurements.** The degraded gateway tests fail too rarely to compare: none of 10,000 new seeds did before the fix. `checkBlackholesWithDelayJumps` provokes the failure.

| New seeds | Before | After |
|---|---|---|
| Delay jumps, 5,000 seeds: late evictions | 38 | 13 |
| The same: runs with a reset, which that round trip allows | 74% | 77% |
| Up to 60% of loss at the gateway (known-35), 8,000 seeds: runs with a reset | 369 | 396 |
| Delay jumps, 1,500 more seeds after other changes of the sender: late evictions | | 7 |
| Seven tests of loss, slow links, long round trips and random faults, 400 seeds each: failures | 0 | 0 |

**Failed attempts.**

- Small probes from 12 s also without a healthy path: at 60% of loss, 99 of 1,500 runs had a reset instead of 74.
- A wait of 14 s instead of 11 s for the full-size revalidation, while a path is healthy, for 60000538. With delay jumps, the variants that had it delivered up to 13% fewer bytes. Up to 4 of 2,000 runs then failed a transfer that began 20 s after the last fault, and none did without it.
- The time since the last confirmation as an estimate of the delay: 3 late evictions in 2,000 seeds instead of 4, which is no gain.

**Tests.** `late_probe_test.go`, `TestPacketsOfAPausedBlackholeCountAtTheirArrival`.

**Open.** An end learns of a longer delay one round trip after it begins. A packet that leaves at a lease age of 12 s into a new delay of 5 s arrives at 17 s.
To cover the tests' 6 s, the lease would have to end at 9 s, and a path at a round trip of 3 s needs 10 s. `TestDelayJumpsStayWithinTheEvictionBound` is marked.
