# The gateway's profile beside that of `de06272`

Goodput per operator core at peak load had fallen to 0.95 times that of `de06272`, against a target of 1.25 times. [Earlier searches](datagram-budget.md#whole-runs) had not found the loss.
**The target was missed.** Side by side, the gateway now carries 1.045 times as much per core as `88884f97`, which is 0.97 times `de06272`.

## Where the time went

`perf record -g` of all gateway and directory processes on `peak.toml` for 20 s. Both runs carried 730 to 740 Mbit/s on eight cores of a busy machine. A sample is 0.5 ms.

| Samples, callees included | `de06272` | `88884f97` |
|---|---|---|
| Total | 44,760 | 47,768 |
| Housekeeping, of which the samples of replacements take 779 | 472 | 1,836 |
| Offers | 0 | 559 |
| Repair symbols | 393 | 850 |
| Collections | 1,691 | 2,087 |
| System calls | 18,684 | 19,400 |
| All else | 23,520 | 23,036 |

No single commit caused the loss. Replacements, offers and the repair of a response's tail are the price of faster pages and streams.

## Each change alone

Three fleets ran side by side on ten cores each of an otherwise idle machine, seconds 17 to 40, ten times with a new seed each. Every fleet had its own combination of five switches.
A regression with terms for the seed and the cores gives each effect and its standard error. A switch without any effect measured -0.5%.

| Change | Goodput per core | Operator's RSS | Decision |
|---|---|---|---|
| The heap's headroom at 400 instead of 150 ms of traffic | +2.1±0.4% | +20 MiB | 300 ms adopted, which by calculation gives +1.7% for 12 MiB |
| Huge pages for the table of flows | +0.8±0.5% | None | Adopted |
| A busy loop yields before its preemption (`runtime.goyield`) | +0.7±0.4% | -1 MiB | Built in `0e0d8e1`, and then removed |
| Profile-guided optimization | -0.7±0.4% | +2 MiB | Rejected for the third time |

- Only half of the table stayed in huge pages, because a trim released buffers from every segment and split them. It now releases by address, and 40 to 50 of 60 MiB stay. That step's gain was not resolved.
- The yield also lowered the probes' p50 by 3.6±0.4% and their p99 by 2.5±1.2%. **That is the harness's gain, and not the gateway's**: its link emulators run on the same loop.
  With separate switches, the p50 changed by -1.6±0.7% for the harness and by +0.7±1.4% for the gateway. Only four of those ten runs were valid.
- The yield needs `go:linkname`, for which it was rejected before. That gain does not pay for a link to the runtime's internals, and latencies on real sockets would no longer have compared with earlier releases.
- Fewer copies and allocations in samples, pushes and round-trip queries, and a prefetch for repair symbols, were in all fleets. In two profiles, collections fell from 4.4 to 2.8%, which is about one collection fewer in 20 s, and replacements from 1.6 to 1.5%.

## What failed

[An experimental build](prototypes/gateway-cpu-switches.patch) switched changes at random every few milliseconds in one loop at scale 0.4. The values are its busy time in two runs on a busy machine, with standard errors of 0.3 and 0.4%.

| Attempt | Busy time |
|---|---|
| Prefetch the 390 busiest functions' 240 KB of code after each sleep | -0.7%, and +1.4% with `PREFETCHT1` |
| `PREFETCHT1` instead of `PREFETCHT0` for all state | +7.1% |
| `PREFETCHNTA` for a segment's bytes | -0.2% |
| Reschedule a session whose timer is early, without an `Advance` | -0.4%, 0.0% |
| Prefetch flow IDs; the send cipher; waiting flows and relays; the gateway's part of a session | -0.4%; -0.3%; -0.4%; -0.1% |
| Prefetch a turn's paths, records and first segment | +0.6% |
| No change | -0.2%, -0.3% |

We had guessed that each iteration's data evicts the code from the cache, which would explain a flat profile. The first row does not support that.
An insertion sort in `selectView` equalled the binary search. Huge pages for the program's code worked on one machine, but not on the idle one, so they were not measured.

## Why 1.25 times is out of reach

| Share of the operator's CPU time at `88884f97` | |
|---|---|
| System calls: UDP sends 19.0, TCP 14.5, UDP receives 3.0, waits 2.1 | 38.6% |
| AES-GCM, copies and repair coding | 8.0% |
| Prefetches, which are cache misses | 4.9% |
| Collections | 4.6% |
| Directories, the runtime's scheduler and pushes | 5.2% |
| Protocol logic, in 994 functions | 38.7% |

From 0.95, the target needs 24 points less. Without any collection, 19 remain, which is half of the logic: its largest function takes 0.7%, and the largest 50 together 15.8%.

The cost follows events and not bytes. The regression of the experimental build gives 16 to 22 µs per sent message, 17 µs per received datagram, and under 1 µs per further datagram in a message.
A gateway has about 27,000 messages and 28,000 received datagrams per second, and [fewer of them cost latency](gateway-cpu-by-events.md#what-failed).
A quarter of its 40,000 calls of `Advance` per second follow a timer and send nothing. The fifth of them whose timer was early cost at most 0.4%, so all cost about 2% at most.
Even one loop with `--coalesce-interval 8ms`, which halves the CPU limit and lengthens the probes, reaches only 1.05 times `de06272` in the table below.

## Whole runs

Three builds ran side by side as above, and exchanged their cores between eight seeds. The ratios are to `de06272` in the same run, whose goodput per core was 0.75 to 0.83 Gbit/s.

| Build | Runs | Goodput per core | Probe p50 | Probe p99 | Operator's RSS; PSS (MiB) | Wire ratio |
|---|---|---|---|---|---|---|
| `de06272` | 8 | 1 | 1 | 1 | 196; 171 | 1.17 |
| `88884f97` | 4 | 0.94 (0.91 to 0.96) | 1.01 | 1.04 (1.03 to 1.07) | 254; 227 | 1.19 |
| `489c81b0` | 8 | 0.97 (0.95 to 1.01) | 0.98 | 1.03 (0.99 to 1.09) | 263; 237 | 1.19 |
| The same with one loop and 8 ms | 4 | 1.05 (1.03 to 1.09) | 1.03 | 1.04 (1.01 to 1.06) | 263; 234 | 1.19 |

`489c81b0` also has other changes of the same period. Over `88884f97` it gained 2.2, 5.9, 5.8 and 4.0%.

Alternating on all 32 cores, seconds 20 to 50, `851de611` gave 0.79, 0.72 and 0.75 Gbit/s per core against 0.81, 0.78 and 0.76, while the host withheld some CPU time.
The probes' p99 was 0.88, 0.84 and 0.87 s against 0.85, 0.82 and 0.89, and the RSS 256 to 264 MiB against 193 to 211.

In three runs of `cost-scaling` on that machine, one loop carried 2.0 Gbit/s (1.6 to 2.4), four 9.2 (8.8 to 9.5), and eight 16.3 (16.2 to 17.8) in 7.2 cores.
Our time limit ended those runs before their 16 loops. A fourth gave 2.0, 8.8 and 14.0, and 12.9 with 16 loops in 6.4 cores: [one machine cannot saturate those](datagram-budget.md#saturation).

## Memory

The additional 66 MiB of PSS are mostly in use. A heap profile at half scale gives, for scale 1, 22 MiB of paths and 8 of attachments, which the larger windows need, and 11 of packet records, of which 3 are idle.
The collector's headroom is about 28 MiB, and the supervisor's two processes take 10. Smaller origin reads would only move downloads from the table to the kernel's buffers, so they were not tried.

## The assembly is removed

The prefetch instruction of [the datagram budget](datagram-budget.md#prefetches) needed 30 lines of assembly, because Go exports no such intrinsic. Lirra is to be written in Go even where another language is faster, so it is removed again, with the prefetches that pay only as true hints.
They had saved about 6% of a loop's time. `e30f3ef` has them. **The figures above include them and the yield**, and [the performance page](../docs/performance.md#peak-load) has those without.
