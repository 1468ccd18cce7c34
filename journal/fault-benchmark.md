# The fault benchmark and the MPTCP comparison

## A fault that was too easy

The first version killed the whole window at 4 of 16 MB. Three of four runs showed gaps of 0.18 to 0.27 s, less than the outage timeout. The
window had 12 or 13 members and was still growing, which probably supplied a live relay. At 24 of 32 MB it has 16 or 17, and 19 of 20 runs gave 0.64 to 1.2 s.

## Startup on the six-link testbed

The 30 MB download reached 87% of the capacity, and in the worst run 34%. A per-acknowledgment trace showed two causes.

1. The bottleneck lies between relay and user, which heartbeats do not cross, so the relay's pacer rose to 3 or 4 times the link rate. Slow
   start overflowed the 200 ms queue, the tail drops exceeded the eviction threshold, and honest relays were evicted as blackholes.
2. A relay without a configured rate started at 600 kbit/s and had reached 3.4 of 8 Mbit/s after 0.8 s.

The variants in each table ran simultaneously on a 32-core machine with a load average of 45 to 60.

| Variant | Download, % (5 runs) | Runs with a false eviction, of 10 |
|---|---|---|
| Unchanged | 86.9 (33.9 to 87.2) | 3 |
| Loss at a full queue is no evidence | 87.6 (85.7 to 88.1) | 0 |
| The same, and a startup gain of 0.7 instead of 0.3 | 89.4 (87.2 to 90.0) | 0 |

These variants were not committed. The transport instead evicts only when loss outlasts several window reductions. With that and a gain of 0.7:

| Variant (8 runs) | Download, % | Gap after the best link fails, s |
|---|---|---|
| Unchanged; no false eviction | 87.5 (87.4 to 88.0) | 0.20 (0.16 to 0.33) |
| Resend late bulk data before its path is suspect | 87.3 (86.4 to 88.5) | 0.22 (0.17 to 0.27) |
| Initial rate of 2 Mbit/s | 88.6 (87.7 to 89.3) | 0.22 (0.18 to 0.30) |

The early resend was expected to shorten the gap, but the difference is within the range of identical runs.
