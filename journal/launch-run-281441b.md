# The launch run after the control loop, the placement and the demand window

**Question.** `launch-slow-machines.toml` still fails at this commit, but its slow gateways and links are guesses from one run of `de06272`, and harsher than that run's machines.
Which of its failures occur at 40,000 relays and 150,000 users, and where does the time go there now? Are the overcounts of the first run repeated when the slowest worker machines are left out?
One machine holds a twentieth of the load, and has neither real tunnels nor stolen CPU time, so it cannot say.

**Answer.** The run is **worse than that of `de06272`**, and invalid again. The weights turn noise into moves, the moves add load, and Lirra then keeps the queues of the users' machines full. The overcounts were the harness's.

## Method

As in [the first run](launch-time-table-de06272.md), with seed 82001: 256 machines and 257 core-hours. The 36 workers with the lowest ChaCha20 rate in a test of 8 s got the lines with a third of the load.
That test did not predict the time that the hosts stole during the run. A rehearsal on 16 machines at scale 2 was valid and kept the promises, with a steady probe p99 of 0.90 s.

The run is invalid because six workers exceeded 85% CPU, and origin proxies ran out of descriptors or lost their connections.

## The request, beside its limit

| Steady probes | p50 (s) | p99 (s) | p99 / limit |
|---|---|---|---|
| Limit | 0.17 | 0.57 | 1 |
| 16 machines | 0.38 | 0.90 | 1.6 |
| 256 machines, `de06272` | 0.48 | 2.20 | 3.6 |
| **256 machines** | 0.50 | **3.22** | **5.6** |

A typical probe spent 0.16 s on its open, 0.17 s until the origin answered, and 0.18 s on the response. The slowest 1% spent 1.1, 0.8 and 5.1 s.

## The phases

Each triple is the median worker machine, the 90th percentile and the last one.

| Seconds | Phase | Probe p99 per machine (s) | Failed requests | With `de06272` | Lookups/s | Median weight | Sessions | Refused flows/s |
|---|---|---|---|---|---|---|---|---|
| 30–100 | Steady | 1.36, 6.6, 27 | 0.25% | 0.29% | 1,255 | 96% | 193,000 | 0 |
| 110–120 | 12 gateways killed | 4.3, inf, inf | 5.7% | 5.1% | 4,500 | 48% | 197,000 | 0 |
| 120–150 | Still down | 4.8, 21, inf | 2.0% | 0.94% | 2,379 | 12% | 218,000 | 65 |
| 150–190 | Restarted | inf | 7.8% | 2.2% | 2,865 | 20% | 244,000 | 2,400 |
| 190–250 | Directories down for 30 s | inf | 24, then 15% | 2.5% | 5,124 | 21% | 257,000 | 3,700 |
| 250–290 | Fiber relays dead | inf | 33% | 12% | 3,512 | 21% | 262,000 | 7,200 |
| 330–360 | No fault for 40 s | inf | **28%** | 7.7% | 4,500 | 29% | 274,000 | 4,600 |

The last three columns are from each phase's last 10 s. In 5.8 million flows there was no wrong byte, silent truncation or overcount. Two evictions took **17 and 19 s**; they are timed at the relay, behind the queues below.

## What the machines did

Mean cores in the steady state:

| Machines | Cores | Computing | Socket calls | Sending (tunnel and kernel) | Origin proxy | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Gateways, first 90% | 3 | 0.30 | 0.23 | 0.70 | 0.17 | 0 | 0.44 | 1.17 |
| Gateways, last 10% | 3 | 0.32 | 0.23 | 0.66 | 0.16 | 0 | 0.48 | 1.15 |
| Workers, first 90% | 6 | 1.01 | 0.75 | 1.16 | | 0 | 0.72 | 2.34 |
| Workers, last 10% | 6 | 1.25 | 0.89 | 1.06 | | 0 | 1.48 | 1.29 |

## Why the last were last

1. **The weights are a ratchet on noise.** A real gateway's delay has a median of 1.5 ms, a 90th percentile of 8 ms and bursts of 30 to 80 ms. A weight falls within seconds at 5 ms above the median and recovers in three minutes.
   A tenth of the weights were under 10% after 30 s, and after the kill all of them sank. Our model's slow gateways were steadily slow and the others steadily fast, so it could not show that.
2. **Moves add load.** A moved user keeps the old session for long flows. In this harness the hop between a moved user and the relays also crosses machines: 54% of those bytes did, and the median worker's tunnel sent 2.5 times as many packets at the end.
3. **Queues at the users' machines.** The tunnels of 39 workers had a p99 round trip over 20 s, and up to 139 s. Data fell from 19 to 11 datagrams per user and second, but the total stayed at 35 to 39.
4. **Refusals beside free capacity.** Sessions behind those queues made up to 74 cells count as saturated, while goodput was 16 of 30 Gbit/s.

## What was the harness's

- **The overcounts of the first run.** When a connection between an origin proxy and a worker timed out, the bytes in it counted as undelivered. A test reproduces that. With the fix, this run lost such connections too and has no overcount.
- **Most long stalls.** One proxy process served a whole gateway, and had descriptors for 10,000 flows. Eleven gateways exceeded that, and their flows are over 1,000 of the 1,095 stalls that the result lists. So the longest stall, 214 s, says nothing about Lirra. A gateway machine now has one proxy per worker.

## Wrong guesses

- That weights which halve the slow gateways' share on one machine would shorten the tail on many.
- That a speed test before the start finds the slow workers.
