# Running the launch size on separate machines

[docs/scale.md](../docs/scale.md) has the hardware and the current figures. This file lists every attempt.

| Attempt | Machines | Commit | Outcome |
|---|---|---|---|
| Scale 2 | 2 gateways of 8 cores, 10 workers of 4 | not recorded | 870 of 1,470 Mbit/s. The single-threaded tunnel of each gateway machine saturated at about 430 Mbit/s. Workers at 65% CPU |
| Scale 2 | 6 gateways, 1 directory machine, 14 workers, all of 4 cores | `9f05a29` | Valid, 1,464 Mbit/s. Tunnels at 52 to 66% of a core, busiest machine at 62% |
| Scale 10 | 30, 2, 80 | `9f05a29` | Valid, 7,381 Mbit/s, but probe p99 22% above scale 2 |
| 1,000 machines | 10, 2, 988 of one core | `9f05a29` | Started, ran and merged; 982 of 9,897 requests refused |
| `launch.toml` compressed to 290 s, scale 2 | 6, 1, 15 | `e87cc30` | Promises held. The longest stall, 8.8 s, followed the gateway kill |

## Why scale 10 was slower

The cells had the same size, and each worker had less load. The median of a small request on an open flow was 194 ms in virtual time,
217 ms at scale 2 and 237 ms at scale 10. The rate of a stream segment fell from 2.7 to 1.2 Mbit/s, and the utilization of fiber relays from 0.92 to 0.83.
The median probe was slower on every machine. One worker lost 1.7 of its 4 cores to CPU steal, and had 18% of the failed requests.

The first guess was that delay jitter on heartbeats lowers the gateway's rate estimates. In virtual time, 10 ms more uniform jitter on all relays
raised the probe p99 from 1.09 to 1.17 times the ideal, but fiber utilization rose to 0.94, so that does not reproduce it. Delay spikes were not simulated.
Small cells cost something too: three gateways instead of one for 1,000 relays raised the late stream segments from 0.01% to 0.25% in virtual time.

## Refusals on 1,000 machines

Between that many machines a tunnel opens on its first packet, which can take seconds, and the warm-up was only 12 s. The one-core directories also
dropped datagrams at their receive buffers. Which of the two caused the refusals was not isolated, because starting the machines cost 171 core-hours.

## A summary of the steady period

Operator CPU and memory are reported only for the measurement window, whose end also stopped the arrivals. New metrics for criteria would have
covered those two figures. `arrival_end_s` keeps the faults out of the whole summary instead, the breakdown of the slowest probes included.
