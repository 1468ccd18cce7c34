# A gateway's CPU time, counted by events

The demand window and the control loop lowered goodput per gateway core at peak to 0.85 to 0.95 times that of `de06272`. The target was 1.25 times.
[Earlier searches](gateway-cpu.md) had found a flat profile, so this one counted events first.

**The target was missed.** The gateway now carries 1.10 times as much per core as `281441b`, which is 0.99 times `de06272`, although other changes of the same period added cost.

## What a gateway does

`281441b` on `peak.toml --scale 0.5` with one loop, which carries 370 Mbit/s in 0.55 cores. The counts are those of a build with `-cover`, and the shares are from `perf`.

| Event | Per second | Share of the CPU time |
|---|---|---|
| Send messages, of which half hold one datagram | 14,300, with 46,600 datagrams | 21% in the kernel |
| Received datagrams | 17,400 | 4% in the kernel |
| Of those: acknowledgments of data; polls and probes; heartbeats | 4,000; 2,300; 4,500 | 21% for all received datagrams, decryption included |
| Origin reads; writes; connects and closes | 1,400; 1,040; 380 | 5%; 5%; 5% |
| Sealing, with its copy and the repair symbols | 45,500 | 8% |
| Visits of a path in a scan | About 850,000 | About 11%, partly within the rows above |
| Collections | 0.6 | 4% |

**Roofline.** System calls take 42% and AES-GCM 5.5%. Free protocol logic would give 2.1 times the rate of `281441b`, or about 1.8 times that of `de06272`.
The target leaves 20 of the other 52 points, unless there are fewer system calls.

Nearly all state is out of the cache at each event, in the kernel too: one write to an origin takes 25 µs. A session holds 24 paths on average, because a window keeps its size for 30 s after a download. That had multiplied both the scans and the polls.

## Each change alone

Counts and latencies are from `simulate --scale 0.25`, seconds 20 to 55, as mean changes over paired seeds with their standard errors. A message is a run of packets on one path.

| Change | Gateway's messages; received packets | All datagrams | Latency | CPU time |
|---|---|---|---|---|
| Scans skip idle paths (`busy_paths.go`), and heartbeats are prefetched | The same trace | | | About -4%, from the shares of two profiles |
| The heap may grow by 400 ms of traffic | | | | Collections fell from 4.0 to 0.7% of the profile. The operator's RSS rose by about 26 MiB |
| Relays answer a large window's surplus polls (`refresh.go`), 4 seeds | -3.9±0.4%; -4.5±0.2% | -0.5% | Probe p50 -0.5±0.3%, p99 -1.5±2.5% | |
| Acknowledgments after two thirds of the round trip, 25 to 50 ms, 5 seeds | -4.2±0.3%; -7.7±0.4% | -2.5% | Probe p50 -0.4±0.3%, p99 +2.4±1.5%; stream p50 +0.8±1.0%, p99 **+6.8±3.3%** | |
| The same on `second-fleet` | -6.5±0.6%; -10.4±0.2% | -4.6% | Probe p50 -1.4±0.7%, p99 -1.8±3.9%; stream p99 +4.2±2.0% | |
| The same on `field` | -4.9±0.8%; -12.6±1.5% | -4.1% | Probe p50 -1.8±0.5%, p99 +4.2±2.8%; stream p99 -0.2±2.6% | |
| Heartbeats every 200 ms from relays that have their configured rate, 5 seeds | Heartbeats fell by a fifth | -1.6% | Probe p50 +0.6±0.4%, p99 -3.2±1.9% | |

The later acknowledgments lower the wire ratio by 0.4 to 1.1%. Their effect on the tails is not resolved: a fixed 50 ms, on 10 other seeds of `peak`, changed the probes' p99 by -2.0±0.9% and the streams' by +1.1±2.0%.
They depend on the round trip so that sessions below 37 ms keep the speed of their slow start and of their loss timers.

## Whole runs

`lirra-fleet run` of `peak.toml` at scale 1, seconds 20 to 50, a new seed for each row. Three builds ran side by side on ten cores each, and exchanged their cores between rows. The values are Gbit/s per operator core.
"Before" has the first two changes of the table above, and also the flows that survive a restart. "After" adds the last three, and precedes [the gateway's rate](control-loop.md).

| `de06272` | `281441b` | Before | After | After, over `de06272` | Probe p50; p99 (ms): the second build of the row → after |
|---|---|---|---|---|---|
| 0.781 | 0.734 | | 0.815 | 1.04 | 372; 896 → 372; 887 |
| 0.754 | | 0.696 | 0.734 | 0.97 | 364; 844 → 364; 869 |
| 0.713 | 0.644 | | 0.712 | 1.00 | 372; 861 → 372; 869 |
| 0.785 | | 0.716 | 0.768 | 0.98 | 354; 827 → 350; 827 |
| 0.760 | 0.670 | | 0.736 | 0.97 | 340; 819 → 340; 827 |

The last three changes gain 5 and 7% together. Against `281441b`, the gateway sends 5 to 6% fewer messages and receives 13% fewer datagrams, and the wire ratio is equal. The streams' p50 was 1 to 3% higher in all five rows.
The drain of 1 s leaves long polls unfinished, so every build fails that criterion.

A sixth row, and seven of eight runs that were to separate all changes, were invalid, because the host withheld CPU time. In the eighth, the first two changes together raised 0.687 to 0.752, and the last three to 0.787, beside 0.805 for `de06272`.
That run had eight cores per build, which put the three newer builds over the harness's limit on CPU use.

## What failed

| Attempt | Result |
|---|---|
| Load the paths of an acknowledgment's blocks before applying them | `handleAck` fell from 1.9 to 0.3% and the loads took 2.0%. Four paths are too few to overlap |
| Load every woken session and its busy paths in batches | The loads took 5.2% and saved about 3.5%. A cold line costs about 15 ns even in a batch, so only touching fewer lines helps |
| Give a complete message to fewer paths, if it ends 5% + 1 ms later; 10%; 15% + 3 ms | 6, 6 and 10% fewer messages. The pages' p50 rose by 2, 2 and 3% |
| Bursts of 8 packets for open-ended data, within 50 ms; unbounded; 12 packets within 70 ms | 6, 11 and 12% fewer messages. The streams' p50 rose by 2.0, 2.7 and 2.0% |
| Acknowledgments after up to 80 ms | 2% fewer received packets than with 50 ms. The streams' p50 rose by 3.0±0.9% |
| 25 ms again once 16 packets wait, to spare the streams, 8 seeds | The streams' p50 changed by -0.1±0.8% against a fixed 25 ms, and by +0.5±0.4% without this rule (10 seeds; their p99 by +2.5±1.8%). It lost a third of the saved datagrams |

We had guessed that larger windows would hide longer bursts, because a short message has more relays to choose from. They do not: a tenth fewer messages saves about 3% of the CPU time and costs 2 to 3% of latency.

## What stands in the way

- System calls and AES-GCM are now 52% of the time. Half of the send calls carry one small datagram, and a data message holds under five packets, because that is 25 to 40 ms of a volunteer's uplink.
- No function of the protocol logic exceeds 1% by itself, apart from the prefetches.
- The known further gains all cost latency: [a longer polling interval and longer bursts](gateway-cpu.md#a-third-search-by-counting).
- Not tried: 15% of the senders' probes and 40% of the gateway's recheck a path that is still active. Datagrams above 1,200 bytes would remove up to a seventh of the data packets, but need a search for each path's MTU.

## Saturation

`lirra-fleet bench cost-scaling --users 2000 --relays 1000 --warm-up 6s --duration 4s`, three runs on an otherwise idle machine of 32 cores, before the last three changes above:

| Loops | Gbit/s | Gateway cores | Gbit/s per core |
|---|---|---|---|
| 1 | 2.16, 2.27, 2.38 | 1.00 | 2.2 to 2.4 |
| 4 | 9.7, 10.1, 9.4 | 3.7 to 3.8 | 2.5 to 2.7 |
| 8 | 15.6, 16.4, 15.8 | 7.0 to 7.1 | 2.2 to 2.3 |
| 16 | 14.3, 15.0, 14.2 | 6.5 | 2.2 to 2.3 |

The gateway scales linearly to 8 loops. **16 loops were not saturated**: the load generator needs more than twice the gateway's CPU time, and had only the other 16 cores.
The cost per byte did not rise there, and no lock is among the profile's 18 largest entries, so nothing was changed.

## 25,000 relays on one machine

One cell of that size would need about 200,000 heartbeats per second on its first loop, which is most of a core. Steering them to other loops would have divided the registry, so [a large machine runs several cells](../docs/capacity-planning.md#several-gateways-on-one-machine) instead.

Eight gateways of four loops shared one machine with 25,000 relays and 9,375 users: `peak.toml` without hostile relays, at scale 25 with a tenth of the users. In three runs they carried all of the offered 1.82 Gbit/s in 4.4 to 4.6 cores and 0.8 GiB.
None of 61,148 flows broke, and the probes' p99 was 0.81 to 0.83 s. The full peak load of those relays, 19 Gbit/s, was not run, because its emulated users need over 100 cores.

Building the table of 8,192 relays takes 9.4 ms, without the offers (`BenchmarkTable`). The first loop now only copies its own fields, in 0.26 ms, and the offers' mutex is held for one relay at a time.
That loop still ages all relays' measurements four times per second, which takes about 1.5 µs per relay under load.
