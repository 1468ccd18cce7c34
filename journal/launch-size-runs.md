# Figures of the earlier launch runs

[launch-size.md](launch-size.md) has the decisions and the first run. [The manual](../docs/scale.md) has the current run.
The text below blames the harness's hop for the second run's failed checks. The stalls did occur there, but the gateway probably caused that hop's loss.

## The second run

Commit `e8dbb53` on 250 machines with 1,123 cores: 123 gateways, 4 directories and 123 workers. The run is valid: p99 lag 9.2 ms, busiest machine at 72% CPU.

| Promise, over 14.8 million flows | Limit | Measured |
|---|---|---|
| Integrity errors; silent truncations | 0 | 0; 0 |
| Longest eviction | 15 s | 6.9 s; p99 2.1 s |
| Longest stall | 10 s | **54 s**, and **36 s** in the steady period; p99 1.8 s |
| Largest overcount | 0 | **1.96 MB** |

### The failed checks

With `--origin-proxy`, a gateway's TCP peer is a proxy on its own machine. That proxy acknowledges uploads and then forwards them through a tunnel to the origin.
At `e8dbb53` the checker observed them only there. It keeps three incidents of a kind per worker:

| Sampled incidents | Observation |
|---|---|
| 147 upload stalls, of which 139 ended in progress | Those of the steady period coincide with 5 to 32% loss in that tunnel. In the later groups that we examined, its round trip exceeded 3 s |
| 60 overcounts | All after the gateways' restart, when some workers' tunnels were saturated |
| 2 download stalls, of 10.5 and 11.5 s | In the same period. The sender broke both flows |

The checker now [measures at the proxy](../docs/fleet.md#origin-proxy). With `peak.toml` at scale 0.3 and an impaired link between two machines, the old checker reproduces all three kinds, and that of `4f1f68f` finds none:

| Impairment | Longest stall, old and new checker | Largest overcount, old and new |
|---|---|---|
| 22% loss each way | 30 s, 7.3 s | 0, 0 |
| A round trip of 3.5 s (both runs invalid, with a lag of 69 and 51 ms) | 21 s, 9.3 s | 428 kB, 0 |

The product of that run also had a defect, since fixed, that let an upload stall for up to 11.9 s in simulations of a starved gateway.

### Steady period and smaller scales

At `e8dbb53`, scales 2 and 10 run `latency.toml` with `--warm-up 30s`, and cover seconds 30 to 150. Scale 40 covers seconds 30 to 450. All runs are valid.
The last column covers seconds 30 to 100 of the [run below](#the-faults-without-saturated-tunnels), in which one cell's tunnel lost 2.8% of the probes and had a round trip of 98 ms at p99.
The same run at `95c57a7`, with quiet tunnels, had a p99 of 1.17 × ideal.

| Measure | Target | Scale 40, `e8dbb53` | Scale 10, `e8dbb53` | Scale 2, `e8dbb53` | Scale 2, `3c08aec` |
|---|---|---|---|---|---|
| Cells | | 123 | 31 | 6 | 6 |
| Open flows | | 593,520 | 147,694 | 29,750 | 29,520 |
| Goodput of offered, Mbit/s | 93% | 29,752 of 29,785 | 7,502 of 7,489 | 1,463 of 1,474 | 1,463 of 1,464 |
| Failed requests | 0.1% | 0.053% | 0.024% | **0.46%** | 0.047% |
| Broken flows | 0.01% | 0.00001% | 0 | 0 | 0 |
| Longest stall | 10 s | **36 s** | **15 s** | **28 s** | 2.1 s |
| Bytes swallowed by hostile relays | 0.5% | 0.016% | 0.018% | 0.022% | 0.023% |
| Lookups per user and second | 0.0033 (500/s) | 0.0032 (482/s) | 0.0029 | **0.0038** | 0.0027 |
| Wire bytes per goodput byte | 1.2 | 1.158 | 1.157 | 1.161 | 1.160 |
| Late stream segments | 1% | **2.9%** | **2.9%** | **6.9%** | 0.70% |
| Probe p50; p99 | | 0.49 s; 1.90 s | 0.45 s; 1.72 s | 0.46 s; 3.90 s | 0.43 s; 1.11 s |
| Probe p99 / ideal | 1.15 | **2.4** | **2.2** | **5.0** | **1.39** |
| Operator cores per 10,000 users | Scale 2 + 15% | 3.65 (+7%) | 3.22 | 3.41 | 3.10 |
| Operator memory per user | Scale 2 + 15% | 72 KiB (-6%) | 70 KiB | 77 KiB | 61 KiB |

At scale 2 and `e8dbb53`, half of the cells had congested tunnels, so that p99 is no useful reference. The p99 at scale 40 is **72%** above that of the last column (limit +15%). At scale 40, the memory of all processes, workers included, grew by **16%** from second 150 to 450 (limit 15%).

### Faults

Gateways and directories get SIGKILL; their machines stay up. Requests count by their scheduled time, and a failed probe counts as infinitely slow. Some probes failed in every period.

| Seconds | State | Probe p99 / ideal | Failed requests | Broken flows | Longest stall | Goodput / offered | Peak lookups/s (limit 5,000) |
|---|---|---|---|---|---|---|---|
| 480–490 | 13 of 123 gateways killed | Infinite | 5.4% | 8.0% | 9.6 s | 0.90 | 4,000 |
| 490–540 | Still down | 3.0 | 0.10% | 0.03% | 9.6 s | 0.99 | 1,300 |
| 540–620 | Restarted | 11 | 0.86% | 0.32% | **17 s** | 0.97 | 3,900 |
| 620–680 | All directories killed | Infinite | 1.6% | 0.04% | **40 s** | 0.98 | 4,900 |
| 680–780 | Restarted empty | 16 | 1.0% | 0.17% | **54 s** | 0.99 | 2,100 |
| 780–840 | The 520 fastest honest relays (22% of capacity) and 480 hostile ones killed | Infinite | 4.9% | 0.15% | **54 s** | 0.87 | 3,400 |
| 840–900 | Returned | Infinite | 2.6% | 0.22% | **50 s** | 1.03 | 3,400 |

Only the failed promise checks are bold here; every row also misses advisory criteria. Once a cell's users and relays have moved, their traffic crosses machines twice more.
That saturated the tunnels of those workers, so the rows after second 540 do not isolate their own fault.

## The faults without saturated tunnels

Both runs are valid and pass every promise and derived criterion. They had no wrong byte, truncation or overcount. Bold figures miss advisory limits.

### Scale 2 on 13 machines

The launch command at `3c08aec` with `--scale 2 --warm-up 30s`, a directory machine of 2 cores, and `launch.toml` with its times shortened as in the table. The slowest eviction took 4.2 s.
The memory of all processes grew by 7% from second 60 to 100.

| Seconds | State | Probe p99 / ideal | Slowest probe | Failed requests | Broken flows | Longest stall | Goodput / offered |
|---|---|---|---|---|---|---|---|
| 30–100 | Steady | **1.39** | 4.5 s | 0.05% | 0 | 2.1 s | 1.00 |
| 110–120 | 1 of 6 gateways killed; **0.041** lookups per user and second | **Infinite** | **Failed** | 8.5% | **12.1%** | 8.6 s | **0.83** |
| 120–170 | Still down | 1.25 | 1.7 s | 0.002% | 0 | 2.3 s | 1.01 |
| 170–250 | Restarted | 1.19 | 1.9 s | 0 | 0 | 2.3 s | 1.00 |
| 250–310 | All directories killed | 1.27 | 1.8 s | 0 | 0 | 2.6 s | 0.99 |
| 310–340 | Restarted empty | 1.20 | 1.9 s | 0 | 0 | 2.0 s | 1.02 |
| 340–400 | The fastest relays killed | 1.55 | **Failed** | **0.15%** | 0 | 9.1 s | 0.92 |
| 400–440 | Returned | 1.27 | 3.5 s | 0.08% | **0.034%** | 9.1 s | 1.08 |

The sampled flows that broke in the last period belong to three users behind a symmetric NAT, in one cell. They had lost their gateway shortly before the fastest relays, which are mostly public, returned.

### Launch counts in virtual time

```sh
lirra-fleet simulate scenarios/launch-quarter-rate.toml --scale 40 --warm-up 20s --threads 20 --heap-gib 64 --output-dir out
```

This is a simulation at `b7c49d5` on one machine, which took 53 minutes beside other jobs. It runs the protocol code of 43 gateways, 40,000 relays and 150,000 users with 591,000 open flows, but no sockets, HTTPS or CPU limits.
The byte rate, 7.5 Gbit/s, and the relays' rates are a quarter of launch, while probes keep their 50 KB. The slowest eviction took 6.5 s.
The steady period had 441 lookups/s and **1.23** wire bytes per goodput byte.

| Seconds | State | Probe p99 / ideal | Slowest probe | Failed requests | Broken flows | Longest stall | Goodput / offered |
|---|---|---|---|---|---|---|---|
| 30–450 | Steady | **1.45** | 6.3 s | 0.009% | 0 | 4.3 s | 1.00 |
| 480–490 | A tenth of the gateways killed; 0.032 lookups per user and second | **Infinite** | **Failed** | 7.3% | 10.1% | 9.3 s | 0.90 |
| 490–540 | Still down | 1.43 | 9.3 s | 0.01% | 0 | 3.1 s | 1.00 |
| 540–620 | Restarted | **1.48** | 4.5 s | 0.02% | 0 | 3.7 s | 1.00 |
| 620–680 | All directories killed | **1.51** | **Failed** | 0.03% | 0 | 5.8 s | 1.00 |
| 680–780 | Restarted empty | **1.54** | 3.8 s | 0.02% | 0 | 4.1 s | 1.00 |
| 780–840 | The fastest relays killed | **Infinite** | **Failed** | **2.3%** | 0 | 5.1 s | **0.84** |
| 840–900 | Returned | **2.51** | **Failed** | **1.1%** | 0 | 4.8 s | 1.07 |

## The third run, and the worker layout

`327d0ea` with seed 40817 kept the promises. From second 540 to 780 the 13 workers whose gateway had been killed had a p99 of 25 s or more: their relays and users had moved to different cells,
so up to three times the traffic crossed one tunnel. A worker's steady p99 correlated with its gateway's impaired time (0.81) and CPU steal (0.50).

With three machines for each such cell, at scale 10 (seed 77113, 71 machines, 4 of 31 gateways down from second 100 to 160):

| Seconds | 30–90 | 100–110 | 110–160 | 160–240 | 240–320 |
|---|---|---|---|---|---|
| Probe p99 / ideal | 1.15 | Infinite | 1.20 | 1.27 | 1.19 |
| Failed requests | 0.047% | 6.4% | 0.012% | 0.0004% | 0.006% |

An earlier run of that seed on other machines had a steady p99 of 1.57 times the ideal, so versions can be compared only on the same machines.
`lirra-fleet hosts` now prints this layout, and each worker machine probes its gateway's machine 20 times a second.

## An invalid fourth run

`81d8040` with seed 61903 ran on 256 machines, 114 of them gateways. The names in the hosts file had been permuted to group the machines by size, but each machine still passed
its own number as `--host-index`, which must be the index of its line. 133 of the 138 workers could not bind their line's address and exited at the start, and the run was not stopped.
Two smaller rehearsals had not shown the error. It cost about 395 core-hours.

The remaining five workers' relays and users had all 114 cells, so the figures say nothing about the launch size. They do show a weakness of a network with about 13 relays per gateway:
a steady p99 of 5.1 times the ideal, 1.2 to 6.7% failed requests during the faults, and a longest stall of 10.46 s, which is over the bound. The harness's p99 lag was 20 ms. The stall's cause is unknown.

## A lost region at scale 10

`region-lost-ipv4.toml` with seed 61905 kept the promises and failed its derived criteria ([figures](../docs/scale.md)). 24,093 opens were refused as overloaded.
Whether the remaining relays or the gateways' tunnels were the limit was not determined.

## The fifth run: steady at launch size, then overload

`3d5ba90` ran with seed 71903 for 330 s (the figures are in `docs/scale.md` of `de06272`). The first 150 s were as good as or better than those of `327d0ea`.
From the gateways' restart on, the failed share rose in every period and never recovered: 487,185 opens were refused as overloaded, and 73,563 requests timed out.
The worst tunnels belonged to cells whose gateway had not been killed, so the three machines per killed cell did not prevent the saturation.

The likely sequence is that moved users and relays load the tunnels, loss makes gateways refuse, and refusals move more users. We have not shown it.
The [false limit of the gateway's link](gateway-link-trial.md) was in this build and would add refusals. The remaining 60 core-hours did not allow another run.

The third run (`327d0ea`, 250 machines, 900 s, 14.9 million flows) had a longest stall of 9.3 s and a longest eviction of 9.8 s. Its probe p99 was 1.38 times the ideal when steady,
infinite for 10 s after the gateways died, 2.1 until their restart, 7.8 to 9.3 after it, and infinite from the fiber relays' death on, with 3.4 and 3.6% failed requests.

### Smaller runs with the same shortened scenario

Cells show the probe p99 / ideal, and the failed requests. All three kept the promises.

| Seconds | Scale 2, `ae97e2e` | Scale 10, `8f7ae4f` | Scale 2, `898f678`, seed 71902 |
|---|---|---|---|
| 30–100 | 1.09; 0.06% | 1.22; 0.04% | 1.31; 0.44% |
| 110–120 | 2.08; 7.0% | 2.56; 5.0% | 2.77; 7.5% |
| 120–250 | 1.11 to 1.15; up to 0.004% | 1.17 to 1.22; up to 0.014% | 1.20 to 1.57; up to 0.03% |
| 250–290 | 1.35; 0.05% | 1.52; 0.14% | Infinite; 2.5% |
| 290–330 | 1.19; 0.09% | 1.46; 0.15% | 1.88; 0.99% |

We took the last column for a regression, and ran its steady period on one set of 14 machines with three builds, once each.
The p99 followed the worst tunnel and not the order of the builds. The fault periods were not compared.

| Build | Probe p99 / ideal | Worst tunnel's p99 round trip; loss |
|---|---|---|
| `6f7d163` | 1.52 | 123 ms; 1.1% |
| `3826ae9` | 1.19 | 45 ms; 0.4% |
| `8ab2c59` | 1.36 | 117 ms; 2.5% |
