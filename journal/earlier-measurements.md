# Measurements up to `327d0ea`

The full tables, with the commands' names of that time. [The manual](../docs/performance.md) has the current figures. Three comparisons below were unfair:

- The table of policies capped `uniform` and `relay-ack` at 10 relays, and ran `relay-ack` without pooled state.
- 3.4 times quic-go compares one core with four. With two each it is 1.8 times.
- The comparison with MPTCP omits plain TCP on the best link, whose p99 of 174 ms beats Lirra's.

## Latency at peak load

`lirra-fleet run scenarios/latency.toml --seed N`: 1,000 relays, 3,750 users and 722 to 778 Mbit/s. A probe is a 50 KB request on a new flow.
The baseline and `25f693d` alternated for three rounds, each with two fleets and `lirra-bench` at once. Each commit ran its own harness. All runs are valid.

| Commit | Seed | Probe p50 (s) | p99 (s) | p99 / ideal | Wire bytes per goodput byte | Late stream segments | Bulk down, up (Mbit/s) | Gbit/s per operator core | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| Target | | | | 1.15 | 1.2 | 1% | The baseline's | [Below](#cpu-and-memory) | |
| `25f693d` | 801 | 0.403 | 0.861 | 1.08 | 1.154 | 0.05% | 5.32, 1.91 | 0.98 | Met |
| | 802 | 0.415 | 0.914 | 1.09 | 1.156 | 0.02% | 4.98, 2.17 | 0.98 | Met |
| | 803 | 0.411 | 0.887 | 1.09 | 1.156 | 0.04% | 4.69, 2.02 | 1.03 | Met |
| | 804 | 0.399 | 0.852 | 1.11 | 1.158 | 0.16% | 5.03, 1.93 | 1.01 | Met |
| | 805 | 0.395 | 0.844 | 1.08 | 1.158 | 0.02% | 5.00, 1.96 | 0.94 | Met |
| | 806 | 0.399 | 0.835 | 1.12 | 1.156 | 0.03% | 5.32, 2.08 | 0.94 | Met |
| Baseline | 801 | 0.403 | 0.896 | 1.13 | 1.160 | 0.35% | 3.65, 1.85 | 0.73 | Met |
| | 802 | 0.407 | 0.905 | 1.08 | 1.161 | 0.34% | 3.32, 2.11 | 0.73 | Met |
| | 803 | 0.440 | 0.970 | 1.20 | 1.163 | 46% | 1.02, 1.69 | 0.63 | **Missed**, on a contended host |
| | 804 | 0.427 | 0.914 | 1.19 | 1.168 | 47% | 1.01, 1.58 | 0.62 | **Missed**, on a contended host |
| | 805 | 0.395 | 0.878 | 1.13 | 1.163 | 0.44% | 3.20, 1.89 | 0.70 | Met |
| | 806 | 0.399 | 0.852 | 1.14 | 1.161 | 1.9% | 2.59, 1.96 | 0.69 | **Missed** |

The baseline's run of seeds 803 and 804 waited 186 s for the host's CPUs, and the other runs 3 to 17 s, so those two rows are not comparable.
In them 16 flows broke, a stall reached 19.5 s and an eviction 52 s.

At `25f693d` no flow broke (baseline, on the other four seeds: 2), the longest stall is 2.5 s (8.5 s), the slowest eviction 4.9 s (4.2 s), and gateways and directories hold 203 to 214 MB (276 to 287 MB).
No gain in p99 is established. It is 2 to 4% lower on three of those seeds and 1% higher on one, and [identical runs](#repeatability) differ by 3%.

### Policies

The same command with `--policy NAME`, one run each. On these seeds at `9df6834`, the default policy, `adaptive`, has a p99 of 0.84 to 0.98 s, delivers 99% or more of the offered load,
fails under 0.01% of requests and breaks no flow.

| Policy | Seed | Commit | Probe p50 (s) | p99 (s) | Goodput / offered | Failed requests | Broken flows | Late stream segments |
|---|---|---|---|---|---|---|---|---|
| `single` | 101 | `9df6834` | 1.55 | Infinite | 39% | 29% | 294 | 82% |
| | | Baseline | 2.27 | Infinite | 38% | 36% | 16,520 | 84% |
| `uniform` | 102 | `9df6834` | 0.445 | 0.942 | 91% | 0.5% | 0 | 35% |
| | | Baseline | 0.482 | Infinite | 80% | 5.5% | 0 | 65% |
| `relay-ack` | 103 | `9df6834` | 1.05 | 12.9 | 75% | 6.8% | 25 | 72% |
| | | Baseline, on a busy machine | 1.97 | Infinite | 57% | 22% | 5,100 | 89% |
| `adaptive` with `--gateway-arg=--pooled-state=false` | 103 | `9df6834` | 0.644 | 1.35 | 100% | 0.03% | 0 | 3.6% |

A percentile is infinite when it falls among failed or unfinished requests.

### Repeatability

Five identical runs of `lirra-fleet run scenarios/latency.toml` (seed 1) at `2d4eef4`. Percentiles have a resolution of 1%.

| Measure | Result | Target | Verdict |
|---|---|---|---|
| Offered load | 724.9 (724.8 to 725.0) Mbit/s | Within 10% of 750 | Met |
| Open flows | 14,652 (14,650 to 14,653) | Within 10% of 15,000 | Met |
| Probe p50 | 0.423 s in each run | | |
| Probe p99 | 0.878 (0.869 to 0.896) s | 1.15 × the ideal of 0.779 s | Met in 4; **missed** in 1, at 1.1502 × |
| Goodput per operator core | 0.933 (0.929 to 0.942) Gbit/s | | |

## Fleet size on one machine

`lirra-fleet run scenarios/peak.toml --scale N`, one run each. A run is valid with a p99 lag of at most 50 ms and host CPU of at most 85%.

| Scale | Commit | Open flows | Goodput / offered (Mbit/s) | Probe p99 / ideal | Link lag p99 | Host CPU | Verdict |
|---|---|---|---|---|---|---|---|
| 2 | `2d4eef4` | 29,493 | 1,472 / 1,472 | 1.14 | 1.3 ms | 44%, with a scale-1 fleet | Valid; every criterion passes |
| 3 | `9df6834` | 44,087 | 2,208 / 2,200 | 1.11 | 1.8 ms | 42% | The largest valid run; every criterion passes |
| 3.5 | `2d4eef4` | 50,623 | 2,096 / 2,562 | Infinite | 67 ms | 75% | **Invalid**; 13% of requests failed, 2,881 flows broke, stalls reached 40 s and evictions 150 s |

Scale 3.5 was not tried at `9df6834`.

## One-hour soak

`lirra-fleet run scenarios/soak.toml --seed 83` at `95d3401`, on seven cores of a busy machine, is valid and passes every criterion. None of 1,443,969 flows broke, and 0.002% of the requests failed.
The probe p99 was 0.85 s, or 1.14 × ideal. From minute 10 to minute 60, the memory of all processes grew by 1.6%.

Goroutines and descriptors were last sampled at `3c08aec`, with seed 79. From minute 10 to minute 58 the gateway had 25 or 26 goroutines and went from 14,895 to 14,744 descriptors.

## Failure scenarios on real sockets

`lirra-fleet run scenarios/NAME.toml` at `25f7691`, with 1,000 relays and up to three fleets at once. Each row is one valid run that passes every criterion.

| Scenario | Longest stall (s) | Slowest eviction (s) | Result | Target |
|---|---|---|---|---|
| `idle-or-dead` | 2.4 | 2.1 | Lookups per user and second: mean 0.0004, peak 0.023; 139 bytes/s per idle user. Probes in its synchronized bursts have a p99 of 3.7 s | 0.0033, 0.033; 150 |
| `liars` | 2.2 | 2.6 | 0.05% of bytes swallowed; eviction p99 1.9 s; probe p99 0.86 s, 1.11 × ideal | 0.3%; 3 s; 15% above `liars-none`, which has no valid run |
| `liars-20-percent` (`3c08aec`) | 2.2 | 5.4 | 0.37% swallowed | The promises |
| `herding` | 2.3 | 2.9 | Never collapsed, at 72% utilization; 90.7% of the offered bytes while the fast relays are dead; no broken flow | 1%, 40%; 90% |
| `overload` (two gateways) | 4.4 | 3.0 | No broken flow; refusals in 0.34 s at p99; goodput 76.1% of capacity; 3.7% of users starved; memory fell to 0.89 ×; 0.05% of requests failed afterwards | 1 s; 75%; 5%; 1.2; 0.1% |
| `gateway-killed` | 8.5 | 2.8 | Only its flows broke; no probe failed after 10 s; other cells' p99 +2%; cell balance 0.97 after its return | +25%; 0.8 |
| `gateway-restarted` (`3c08aec`) | 2.9 | 2.7 | The same, with -1% and 0.95 | |
| `gateway-paused` | 5.7 | 5.7 | No failed request; -2% and 0.96 | |
| `gateway-partitioned` | 2.9 | 4.5 | No failed request; -3% and 0.95 | |
| `directory-outage` | 2.3 | 2.5 | No failed request; at most 0.0032 lookups per user and second afterwards | 0.1%; 0.033 |
| `hostile-users` | 3.3 | 2.6 | Probe p99 1.11 × ideal; memory grew 1.21 × | 1.265; 1.3 |

`herding` and `overload` exceed their goodput targets by only about one percentage point.

At `25f7691`, the runs of `gateway-restarted`, `liars-20-percent` and `liars-none` were **invalid**: the machine waited 1,916 s for its host's CPUs, and the p99 link lag was 186 to 364 ms.
They kept the promises (longest stall 9.3 s, slowest eviction 10.1 s), but 25 to 38% of requests failed. In them 4,372 (those of the restart included), 67 and 2 flows broke.

With `--gateways 1`, `overload` reaches the 18,872 flows that 20,000 descriptors allow. The promises hold, but it **misses** goodput, fairness and recovery:
74.7%, 9.2% starved and 5.3% failed afterwards (virtual time, scale 0.3, `4a407a9`).

## One sender under faults

`lirra-bench --runs 1 --parallel 4` in each of the [three alternating rounds](#latency-at-peak-load). All 24 cases met their targets in every run of `25f693d`. Cases with a download and
an upload show the range of both. One bulk flow is about 6% slower than at the baseline.
The output of the baseline's second round was truncated, so its first five rows cover the other two rounds, in which it met every target.

| Case | Measure | Baseline | `25f693d` | Target |
|---|---|---|---|---|
| `bulk-*` | Goodput (Mbit/s) | 25.2 to 25.8 | 23.5 to 24.4 | 12 |
| `stop-busiest-*` | Longest gap (s) | 0.12 to 0.17 | 0.08 to 0.11 | 0.3 |
| `stop-all-*`, `kill-all-*` | Longest gap (s) | 0.66 to 1.17 | 0.63 to 0.96 | 2 |
| `idle-push` | Last byte (s) | 1.2 to 1.4 | 0.7 to 2.5 | 10 |
| `blackhole-*` | Last datagram to the relay (s) | 1.5 to 2.0 | 1.4 to 1.6 | 3 |
| `kill-gateway` | Last reset (s) | 8.9 | 7.6 | 10 |
| `kill-sender` | Reset of the writing origin; of the idle origin (s) | 8.5; 65 | 8.5; 68 | 10; none |
| `blocked-reader-*` | Another flow's goodput (Mbit/s) | 26.1 to 27.9 | 24.1 to 27.4 | 12 |
| `tcp-fallback-*` | Goodput (Mbit/s) | 23.1 to 25.2 | 22.2 to 24.0 | 12 |
| | Process start to connected (s) | 1.24 to 1.26 | 0.93 to 0.95 | None |
| `idle-bursts` | Lookups; slowest burst (s) | 0; 0.40 to 0.41 | 0; 0.53 to 0.57 | 0; none |
| `kill-directory` | Longest gap (s) | 0.15 to 0.18 | 0.10 to 0.12 | 10 |
| `overload` | Goodput while saturated (Mbit/s) | 7.2 | 7.1 | 6 |

## CPU and memory

The rows of `3c08aec` cover three runs, or six for `flow`. Those of `b09856b` cover five runs, or ten for `gateway` and `idle`, under `taskset` on 5 cores.
The figures of a quic-go v0.66.0 server, which is not part of this repository, come from separate runs: 0.85 (0.84 to 0.87) Gbit/s per core and 82 (81 to 84) KiB per idle user.
That server runs on 4 cores and answers from memory; the gateway reads from TCP origins.

| Measure | `lirra-cost` arguments | Result | Target | Verdict |
|---|---|---|---|---|
| Gateway with 5,000 users, 100 KB responses, 1 Gbit/s (Gbit/s per core) | `gateway` | 2.86 (2.45 to 3.30) at `b09856b` | 3 × quic-go | 3.4 ×; **missed** in the slowest run, at 2.9 × |
| Its allocations per packet, metric requests included | The same | 0.004 (0.003 to 0.007) at `3c08aec` | 0 | **Missed** |
| Gateway on 1 core, with 256 outstanding requests per core (Gbit/s) | `scaling --users 2000 --warm-up 4s --duration 4s` | 4.7 (3.6 to 4.8) at `3c08aec` | | |
| On 2 cores | The same | 9.6 (7.3 to 10.0) at `3c08aec` | | |
| On 4 cores | The same | 14.6 (14.6 to 17.8) at `3c08aec` | | |
| On 8 cores | The same | 27.2 (22.9 to 29.2) at `3c08aec` | | |
| Speedup on 8 cores | The same | 6.0 (5.8 to 6.4) at `3c08aec` | 6 | **Missed** in one of three |
| Gateway RSS per idle user with 4 flows (KiB) | `idle` | 15.9 (15.6 to 16.1) at `b09856b` | 16 | **Missed** in three of ten |
| Relay, with loopback GSO and GRO, a best case (Gbit/s per core) | `relay --warm-up 4s` | 11.6 (10.5 to 12.6) at `b09856b` | 1.5 | Met |
| Its goodput (Gbit/s) | The same | 4.42 (4.19 to 4.60) at `b09856b` | | |
| Its allocations per packet | The same | 0.0010 (0.0008 to 0.0011) at `3c08aec` | 0 | About 1 in 1,000 |
| Relay RSS with 100 senders (MiB) | The same | 18.8 (18.8 to 18.9) at `b09856b` | 20 | Met |
| The same with `CGO_ENABLED=0`, as in a release | The same, with `--lirra PATH` | 17.3 (17.2 to 17.5) at `b09856b` | 20 | Met |
| Idle relay (% of a core) | `relay --warm-up 4s` | 0.13 (0.13 to 0.15) at `3c08aec` | 0.2 | Met |
| One download on a new session: SOCKS5; Go dialer (Gbit/s) | `flow --duration 4s` | 3.1 (1.5 to 3.3); 3.5 (2.8 to 3.6) at `3c08aec` | 2 | **Missed** in one of 12 |
| On a warm session: SOCKS5; HTTP | The same | 4.9 (3.7 to 5.6); 4.6 (2.1 to 5.2) at `3c08aec` | 2 | Met |
| One upload on a new session: SOCKS5; Go dialer (Gbit/s) | The same | 3.4 (1.6 to 3.7); 3.3 (2.4 to 3.7) at `3c08aec` | 2 | **Missed** in one of 12 |
| On a warm session: SOCKS5; HTTP | The same | 4.7 (3.5 to 5.7); 4.7 (2.6 to 5.6) at `3c08aec` | 2 | Met |
| Sender RSS with 1,000 flows (MiB) | `sender` | 33.4 (32.7 to 36.0) at `3c08aec` | 40 | Met |

Three runs of `3c08aec` waited 141, 56 and 20 s for the host's CPUs. The other three `flow` runs waited under 0.1 s, and in them every flow exceeded 3 Gbit/s.
A relay's RSS may be about 1 MiB higher on 32 cores, which was not measured at `b09856b`.
The relay benchmark is a closed loop without network delay, so [the polling interval limits its goodput](gateway-cpu.md#cache-misses-and-the-polling-interval).

On the traffic of `peak.toml`, [the goodput per core of gateways and directories](#latency-at-peak-load) is 1.1 to 1.2 × quic-go's figure and **misses**
the target of 2 ×. At `2d4eef4`, one run with `--gateway-loops 1` instead of 2 gave 1.05 instead of 0.93 Gbit/s per core, with a probe p99 of 0.869 s.

### Gateway cost per packet

One profile covers the gateway for 120 s: 101 CPU seconds for 10.9 GB of goodput, at `3c08aec`. The whole fleet had six cores of a machine that ran other jobs,
at 81% host CPU and with a p99 link lag of 43 ms. The run is valid and passes every criterion. By process CPU time, directories included, it carried 0.80 Gbit/s per core.

```sh
taskset -c 8-13 bin/lirra-fleet run scenarios/peak.toml --cpu-profile --output-dir out/peak
go tool pprof -top -cum bin/lirra out/peak/logs/gateway*.pprof
```

Costs are per 1,350 bytes of goodput, so they include acknowledgments, heartbeats and resent data. A sample counts in the first row that matches its stack.
The roofline is the sum of microbenchmarks for a download in bursts of 4, with one TCP read and one acknowledgment per burst.
They ran on another EPYC model; the range is with and without GRO at the receiver.

| Component | Functions | CPU seconds | Share | µs per packet | Roofline (µs) |
|---|---|---|---|---|---|
| Loading state and payload into the cache | Names that match `[pP]refetch` | 14.5 | 14% | 1.80 | |
| UDP send | `sendMessages` | 24.0 | 24% | 2.96 | 1.56 to 2.60 |
| Origin reads and writes | `tcpSocket.Read`, `Write` | 8.6 | 9% | 1.07 | 2.00 |
| Origin connects and closes | `Dialer.Dial`, `tcpSocket.Close`, `CloseWrite`, `Reset` | 5.6 | 6% | 0.70 | |
| AES-GCM | `Seal`, `Open` | 7.1 | 7% | 0.87 | 1.12 |
| Path selection, packet assembly, repair symbols | `transmitData` | 8.2 | 8% | 1.02 | |
| Acknowledgment processing | `handleAck` | 5.6 | 6% | 0.70 | |
| Garbage collection | `gcBgMarkWorker` | 1.7 | 2% | 0.21 | |
| UDP receive | `receiveDatagrams` without `deliverMessage` | 4.3 | 4% | 0.53 | 0.19 |
| Reassembly, path health, heartbeats, timers, polling | All others | 21.3 | 21% | 2.63 | |
| Total | | 100.9 | | 12.5 | 4.9 to 5.9 |
| Gbit/s per core | | | | 0.87 | 1.8 to 2.2 |

The components that the roofline counts take 5.4 µs, which is within its range. Two things limit the gateway:

- **Short bursts.** A send carries 3.2 datagrams on average and a received message 1.1, because each relay is paced at its own low rate. System calls take 43% of the CPU time.
- **Per-user protocol state**, about 6 µs that the roofline omits. `prefetch.loadRange`, which only loads memory, takes 13% of the CPU time, and no other function
  of it exceeds 2% by itself. That suggests cache misses. Hardware counters were not read.

## Linux MPTCP

`lirra-bench --testbed DIRECTORY --runs 3 --parallel 15` at `0441701`: six unequal links of 20 Mbit/s in total, on a 32-core AMD EPYC virtual machine
that ran other jobs. The MPTCP column is the best of its three configurations for each row.

| Measure | Lirra | Best MPTCP | Target | Verdict |
|---|---|---|---|---|
| 30 MB download, share of link capacity | 89.1% (88.5 to 89.3) | 85.9% (85.6 to 86.2) | 88% | Met |
| 100 KB responses, p50 | 118 ms (118 to 124) | 195 ms (195 to 195) | 150 ms | Met |
| 100 KB responses, p99 | 206 ms (199 to 249) | 728 ms (471 to 1,030) | 250 ms | Met |
| Longest gap when the best link turns blackhole | 0.16 s (0.15 to 0.18) | 0.93 s (0.86 to 2.14) | 0.3 s | Met |
| The same for the best three | 0.32 s (0.31 to 0.40) | 1.89 s (0.95 to 2.40) | 0.6 s | Met |
| A new flow whose first link is a blackhole | 0.13 s (0.13 to 0.13) | Not connected after 20 s | 0.3 s | Met |

## Variants in virtual time

`lirra-fleet simulate scenarios/NAME.toml --seed 21` at `0441701`, one run each, with at least 1,000 relays. Virtual time omits CPU time and the kernel.
The five promise criteria of `peak.toml` held in every run.

| Scenario | Result | Target | Verdict |
|---|---|---|---|
| `probe-5kb`, `probe-200kb` | Probe p99 1.08 and 1.19 × ideal | 1.15, 1.5 | Met |
| `unconfigured-rates` | 1.20 × ideal | 1.25 | Met |
| `relay-loss` | 1.11 × ideal in the 10 s after 20% of the relays die | 2 | Met |
| `load-75`, `load-80-no-nat` | 99% of the offered bytes; under 0.01% of requests failed; 0.004 lookups per user and second | Pass | Met, except for the advisory 0.0033 lookups |
| `load-80`, seeds 21 to 25 | 97 to 98% of the offered bytes; 0.02 to 0.05% failed; probe p99 1.16 to 1.22 × ideal; 0.009 to 0.010 lookups. At scale 0.32, one of four seeds saturated its cell and failed 4% | None | Fiber and router relays are 94 to 99% utilized, so higher loads were not tried |
| `own-bulk` (`595896a`) | A download adds 79 ms at p95, an upload 50 ms | 100 ms | Met |
| `second-fleet` | 0.01% of requests failed; 99% of the offered bytes; probe p99 1.77 × ideal ([1.23 without load](tail-latency.md#the-floor)); 1.30 wire bytes per goodput byte | 0.1%; 93%; 1.25; 1.25 | The last two are **missed** |

Each hostile behavior and option has a scenario in `scenarios/hostile/`; [the journal](hostile-strategies.md) lists their results and commits.
Only `start-time` **misses** a target at scale 1, with 0.31% of the bytes swallowed (limit 0.3%).

A relay without a configured rate, saturated by four users, adds a median of 30 to 35 ms (p95 199 to 225 ms) to its owner's packets on a 500 kbit/s uplink, and 21 to 28 ms
(p95 60 to 65 ms) at 4 Mbit/s, over four seeds at `aaccec7`. Under uploads the median is 5 to 9 ms. The target is about 60 ms. Method: `go test ./internal/testing/systemtest -run ForItsOwner -v`.

## Latency at peak load, `25f693d`

`lirra-fleet run scenarios/latency.toml --seed N` for seeds 801 to 806, alternating with the baseline: 1,000 relays, 3,750 users and 722 to 778 Mbit/s. A probe is a 50 KB request on a new flow.
Two of the baseline's runs met a contended host and are omitted.

| Measure | Target | `25f693d` | Baseline |
|---|---|---|---|
| Probe p50; p99 (s) | | 0.40 to 0.42; 0.84 to 0.91 | 0.40 to 0.41; 0.85 to 0.91 |
| Probe p99 / ideal | 1.15 | 1.08 to 1.12 | 1.08 to 1.14 |
| Wire bytes per goodput byte | 1.2 | 1.15 to 1.16 | 1.16 |
| Late stream segments | 1% | 0.02 to 0.16% | 0.3 to **1.9%** |
| Bulk download; upload (Mbit/s) | The baseline's | 4.7 to 5.3; 1.9 to 2.2 | 2.6 to 3.7; 1.9 to 2.1 |
| Gbit/s per operator core | 1.7 | **0.94 to 1.03** | **0.69 to 0.73** |

The p99 of identical runs differs by 3%. This scenario is a best case: it has no TLS, no slow start at the origin and no competing traffic.
Dividing each probe's time by its own ideal gives a p99 of 1.65.
