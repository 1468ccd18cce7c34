# Alternating comparison of `81d8040` with three earlier commits

Each comparison ran both commits alternately, three times, on a 32-core AMD EPYC virtual machine that ran nothing else. Each commit used its own `lirra-fleet run`.
The tables list every run, in the order of its seed. The runs are short: a window of `peak.toml` holds 1,100 to 1,500 probes, so a p99 rests on about a dozen.
The 3 s drain leaves 1.4 to 1.8% of the requests unfinished, so old and new both fail the criterion on failed requests.
All runs of `peak.toml` were valid, kept the five promises and broke no flow.

## The release `327d0ea`

`peak.toml`, seconds 15 to 35, seeds 7201 to 7203, each followed by `cost-flow --duration 3s`. `cost-idle` ran alternately on a busy machine.

| Measure | `327d0ea` | `81d8040` | Ratio of medians |
|---|---|---|---|
| Probe p50 (s) | 0.379, 0.411, 0.383 | 0.347, 0.372, 0.343 | 0.90 |
| Probe p99 (s) | 0.795, 0.932, 0.878 | 0.795, 0.896, 0.861 | 0.98 |
| Probe p99 / ideal | 1.04, 1.09, 1.11 | 1.04, 1.05, 1.08 | |
| Gbit/s per operator core | 1.06, 1.06, 0.94 | 0.81, 0.86, 0.82 | **0.78** |
| Operator RSS (MiB) | 181, 187, 182 | 189, 194, 189 | **1.04** |
| Wire bytes per goodput byte | 1.161, 1.157, 1.159 | 1.178, 1.174, 1.179 | **1.02** |
| Longest stall (s) | 1.7, 2.3, 1.9 | 1.7, 1.7, 2.1 | |
| Slowest eviction (s) | 4.0, 2.4, 2.6 | 2.8, 2.4, 4.3 | |
| SOCKS5 download, new session (Gbit/s) | 2.79, 2.93, 2.14 | 2.31, 2.21, 2.17 | 0.79 |
| SOCKS5 upload, new session | 3.37, 3.47, 2.81 | 1.91, 2.17, 2.04 | **0.60** |
| SOCKS5 download, warm session | 5.22, 5.45, 4.23 | 4.09, 4.44, 4.84 | 0.85 |
| SOCKS5 upload, warm session | 5.19, 5.12, 4.18 | 3.67, 3.79, 3.56 | **0.72** |
| Go dialer download | 3.36, 3.29, 3.27 | 2.86, 2.79, 2.76 | **0.85** |
| Go dialer upload | 3.15, 3.19, 3.03 | 1.73, 1.67, 2.26 | **0.55** |
| Gateway KiB per idle user | 16.1, 16.0, 16.5 | 17.9, 17.9, 17.5 | **1.11** |

Bold ratios are regressions whose ranges do not overlap. The p99 is no worse, but its gain is within the 3% by which identical runs differ.
Three of the six uploads on a new session miss the target of 2 Gbit/s. [gateway-cpu.md](gateway-cpu.md#a-second-search-for-the-lost-cpu-time) has the profile.

On seeds 7101 to 7103, `327d0ea` gave 0.92, 0.96 and 0.98 Gbit/s per core, and the earlier `ae97e2e` gave 0.78, 0.80 and 0.91. Their p99 was 0.869, 0.878 and 0.878 s against 0.869, 0.844 and 0.811 s.

## The baseline `a3ee6a7`

`peak.toml`, seconds 15 to 30, `--warm-up 7.5s`, seeds 7401 to 7403.

| Measure | `a3ee6a7` | `81d8040` | Ratio of medians |
|---|---|---|---|
| Probe p50 (s) | 0.391, 0.403, 0.415 | 0.354, 0.375, 0.391 | 0.93 |
| Probe p99 (s) | 0.852, 1.000, 1.010 | 0.827, 0.896, 0.878 | 0.88 |
| Probe p99 / ideal | 1.12, 1.20, 1.22 | 1.08, 1.07, 1.06 | |
| Gbit/s per operator core | 0.83, 0.89, 0.85 | 0.83, 0.84, 0.76 | 0.98 |
| Operator RSS (MiB) | 197, 193, 193 | 190, 187, 188 | 0.97 |
| Longest stall (s) | 5.0, 5.1, 6.3 | 2.2, 2.2, 1.9 | |
| Slowest eviction (s) | 4.4, 2.2, 2.3 | 2.6, 2.1, 3.0 | |

## The field baseline `e4036e6`: no valid result

`field.toml --scale 3 --warm-up 14s`, seconds 12 to 27, about 2.2 Gbit/s offered. We guessed wrongly that this scale fits the machine.
Its CPUs also waited 220 to 640 s per run for the host's. A repetition needs a smaller scale or several machines.

| Seed | `e4036e6` | `81d8040` |
|---|---|---|
| 7301 | A worker exited with status 2 | Invalid: 33 Mbit/s; 85% of the requests failed; 1,189 of 39,748 flows broke; longest stall 9.3 s |
| 7302 | The same | Invalid: 1,322 Mbit/s; 12% failed; probe p50 3.39 s, p99 infinite |
| 7303 | Invalid: 2,070 Mbit/s; 1.5% failed; probe p50 1.65 s, p99 3.25 s | Invalid: 1,351 Mbit/s; 7.4% failed; probe p50 3.25 s, p99 8.33 s |

The five promises held in the four completed runs. The workers' logs were not kept; a repetition showed [a panic of that commit](instruments.md#workers-that-exited-with-status-2). The one complete pair suggests that `81d8040` degrades more under CPU starvation.

## `bc8ad55` against the release

`peak.toml`, seconds 15 to 35, seeds 7501 to 7503. All runs were valid and broke no flow.

| Measure | `327d0ea` | `bc8ad55` | Ratio of medians |
|---|---|---|---|
| Probe p50 (s) | 0.383, 0.375, 0.399 | 0.347, 0.347, 0.357 | 0.90 |
| Probe p99 (s) | 0.896, 0.835, 0.887 | 0.869, 0.763, 0.887 | 0.98 |
| Gbit/s per operator core | 0.99, 0.96, 1.07 | 0.86, 0.79, 0.91 | **0.87** |
| Operator RSS (MiB) | 188, 186, 185 | 185, 185, 182 | 0.99 |
| Slowest eviction (s) | 2.5, 2.5, 4.6 | 3.8, 5.3, 3.5 | |
