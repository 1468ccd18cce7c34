# The checker and the load generator

## Where the origin runs

Three metrics need both ends of a flow. `stall_s` needs the time of every upload read at the origin,
`overcounted_bytes` compares the sender's count with the origin's, and a second connect is visible only to
someone who sees all connections of a flow.

| Option | Assessment |
|---|---|
| Origins anywhere, with self-describing requests | Not built. Upload progress would have to come from the transport's own counters or from a side channel between clocks. Broken flows need a record at both ends until the merge: by estimate 120 KB for one cell's 15,000 flows, against 60 KiB for a machine's whole output. A description does not fit a 1-byte request |
| The flow ID in the destination address | Not built. 127.0.0.0/8 has 24 bits, fewer than a 15-minute launch run needs, and works on one machine only |
| One origin on each event loop, for that loop's users | Chosen. The gateway still dials a real TCP server in another process and every byte crosses the system, but both ends share a clock and one `FlowMonitor`. Sizes and delays pass in memory |

The costs: a connection's first request has at least 4 bytes, and in a run on several machines origin traffic
crosses the network. A second connect that carries no byte names no flow. It is found only when connections
outnumber opens, so refused opens on the same loop can hide it.

## What a recorder keeps

The first design kept a 1 s series for every quantity and scope. By estimate that is 240 KB for 15 minutes,
and it cannot answer a window with fractional bounds. Now the scenario's criteria, the summary and the report
are translated into a list of queries, and a recorder accumulates only those. A synthetic 20-minute run with
widely spread values encodes to 35,123 bytes (`TestOutputOfLongRunIsSmallAndDecodes`).

## Choices where the format is silent

- A request that succeeds on a retry stays failed, with an infinite completion time.
- A progressing request without a timeout at the end of the run counts with an extrapolated time. Omitting it would remove the slowest requests from the percentiles.
- Requests scheduled while a restarted user is down are skipped, and are not offered load.
- Follow-up requests stop at `measure_end_s` too. Otherwise one scheduled just before `drain_end_s` would fail on any system.

## Calibration

`go test -run '^$' -bench Calibration/peak -benchtime 1x ./internal/testing/fleet/workload` runs the whole of peak.toml
in virtual time over lossless connections with a 100 ms RTT, without Lirra. Seeds 1 to 5:

| Figure | Declared | Measured |
|---|---|---|
| Offered load | 750 Mbit/s | 725, 731, 744, 736, 781 |
| Open flows | 15,000 | 14,437 to 14,740 |
| Honest capacity | 1,250 Mbit/s | 1,252 |
| Ideal probe p99 | 0.80 s | 0.779, 0.779, 0.869, 0.811, 0.787 |

The ideal p99 varies by 12% between seeds, so compare a run with its own ideal (`relative_to_ideal`), never with 0.80 s.

## A false violation that the tests found

A cancel at offset 0 of a pipelined request did not wake its flow, because the system had no byte to read. The
request stayed pending until the next timer and counted as a stall, which on a flow with 45 s between requests
would have been reported as a broken promise. The tests of a correct system therefore bound `stall_s` by one
RTT instead of 10 s.

## Review of `51c178b` and `1e25ee0`

`1e25ee0` is as strict as before: it reads, without waiting, only bytes that the origin's kernel already holds, which is the definition's "after draining its socket".
`51c178b` is stricter during the run (a late poll no longer restarts the 1 s drain timeout) and more lenient in one case: a flow open at `drain_end_s` of which the origin has read nothing now gets that same 1 s instead of none, so bytes counted up to 1 s early pass there, while bytes that never arrive still fail.

## Measuring at the origin proxy

The launch-size run with `--origin-proxy` reported upload stalls of 10 to 54 s and overcounts of up to 1.9 MB. All sampled ones coincided with 5 to 60% loss, or round trips over 3 s,
between the gateway's and the worker's machine. The checker observed uploads at the worker, behind a TCP hop of the harness, after the proxy had acknowledged them to the gateway.

The proxy now sends timestamped reports (data, EOF, receipt of a reference, close), and the checker matches each wait with the time from which its byte was pending. Options that were not built:

- Subtracting the hop's measured delay from a stall would hide a real stall that overlaps a delay.
- Comparing the delivered count at the proxy's EOF alone would pass bytes that were counted early and arrived later. Bytes read over 1 s after the flow's end are therefore excluded.
- Waiting for every connection's last report would let one idle connection invalidate a run. Only flows with pending upload bytes or unmatched download waits are deferred.

Two details were necessary: the proxy reads before its dial to the origin completes, and it outlives `drain_end_s` until its reports are acknowledged.
`TestPromisesAreMeasuredAtTheProxy` has a hop of 20 s each way: a correct system measures 0, and real stalls and overcounts keep their exact values.
Lag of the proxy's own event loop still counts against the system.

With loss on the hop alone (one machine, nftables, peak.toml at scale 0.06, 25% each way from 40 to 80 s and 60% from 100 to 130 s, one run each), the old checker failed with a stall of 75.5 s although the system lost no extra packet.
The new one (`4f1f68f`) counted 435 waits over 10 s with the hop included, reported no stall before 131 s, and declared the run invalid because 8 of the proxy's dials failed.
It still printed a maximum of 29.9 s: the three listed flows never reached the origin, and a flow without reports is charged in full. An invalid run's `stall_s` is therefore not exact.

On separate gateway, directory and worker machines (peak.toml at scale 0.3, product of `27fd8da`, MTU 1500), the condition applied to all traffic between the gateway's and the worker's machine from 69 to 119 s and from 169 s on.
One run each, side by side:

| Condition | Checker | `stall_s` max | `overcounted_bytes` max | Waits over 10 s with the hop | Failed requests | Broken flows |
|---|---|---|---|---|---|---|
| 22% loss each way | old | 30.0 | 0 | | 31% | 1 of 15,428 |
| | new | 7.25 | 0 | 65 | 31% | 0 of 15,494 |
| 3.5 s round trip | old | 20.7 | 428,088 | | 46% | 1,270 of 15,014 |
| | new | 9.28 | 0 | 19 | 43% | 917 of 15,019 |

The old checker reproduced all three symptoms: upload stalls that end in progress, overcounts, and download stalls of 10.1 to 10.9 s that end in a break. The new one found all five promises held, and lost no report.
Both runs with the delay are invalid for another reason: the link emulator's p99 lag was 69 and 51 ms, above 50 ms.
The hop is thus sufficient to cause the launch-size run's violations. That run was not repeated, so a real violation among them is not excluded.

## Review of `4f1f68f`

By code review and virtual-time tests, runs without the proxy are unchanged, and with it truncations and stalls are still detected (stalls up to the clock offset between machines, which is not checked), but the commit is more lenient in two reproduced cases, which the next section removes.
First, every flow now gets the 1 s drain timeout that applied only if the origin had read nothing, so an overcount is hidden if its bytes reach the proxy within 1 s of the flow's end (40 bytes read, 100 counted, 60 read 0.9 s later: `overcounted_bytes` is 0).
Second, a response whose reference reaches the proxy after the gateway's reset is never pending, so an application that then waits 30 s for an error measures a `stall_s` of 0, as with a direct origin that is reset before it responds, whereas the old checker counted that wait if the origin responded before the reset reached it.

## Removing both leniencies

| Option for the overcount | Assessment |
|---|---|
| Kernel receive timestamps | Not built. TCP gives one timestamp per read, that of its last segment, so a read that joins counted bytes with later ones would be a false violation |
| The worker asks the proxy to drain at a flow's end | Not built. It needs no clock, but its tolerance is the hop's current delay, which exceeded 3 s in the launch run |
| Each read carries the last time at which the socket was known to be empty | Chosen. That is the start of the last epoll wait that returned all events and left no accept queue. Lag makes the bound older, never wrong |

The comparison crosses two clocks. A reference cannot reach the proxy before it was created, nor a report the worker, which bounds the offset from both sides.
The bounds widen by 1,000 ppm of their age. The overcount check uses the bound that favors the system, and `stall_s` the smallest offset between the two.
The proxy must read its clock after each read: the loop's cached time can precede bytes that arrive during the handler, and would give a bound that is too tight.

After the gateway's reset, all response bytes are pending from the later of their creation and that reset. A response that the origin never creates, because the request and the reset reach it together, still starts no wait, as with a direct origin.

Three new cases of `TestPromisesAreMeasuredAtTheProxy` failed before the change: 60 bytes that arrive 5 ms late, and waits of 30 and 9 s after a reset.

A failed dial is now retried after 250 ms while the proxy keeps the flow's reports. The dial's own 30 s timeout is gone, because it could abandon a connection that the origin had accepted, which would count as a second connect.
None of this has run on separate machines.

## Removing the direct origin's drain timeout

A direct origin that had read nothing of a flow still got 1 s on real sockets. The timeout predates the synchronous drain of the accept queue and of all unidentified connections.
A byte that the origin's TCP has acknowledged is in one of those, so the wait could excuse only real overcounts. The check now drains and compares at the flow's end.

`gateway-killed` at scale 0.15 on four busy cores, with one of two workers stopped for 1.5 s of every 1.58 s: 1,299 of 7,339 flows broke, the generator's p99 lag was 21 s, and `overcounted_bytes` was 0 (one run, invalid by design).

The rewrite exposed a false violation with the origin proxy. A flow that was still open at `drain_end_s` was compared before its end was recorded, so it did not wait for the proxy's reports,
and upload bytes on the hop counted as overcounted: 400 of 500 in `TestUploadAtTheEndOfTheRunAwaitsTheProxysReports`.
