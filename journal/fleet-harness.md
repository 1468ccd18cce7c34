# Fleet harness

The harness must run 2,000 relays and 7,500 users at 1.5 Gbit/s on 32 cores, beside the gateways, with a p99 lag under 50 ms and
20,000 descriptors per process. All figures are from a shared 32-core AMD EPYC virtual machine.

## Decisions

The rejected options were not built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Where links are emulated | Around each state machine, on its event loop | A forwarding process doubles the system calls. netem needs root and cannot run in virtual time |
| Unit of parallelism | One loop per process | Several loops would share a descriptor limit and a garbage collector |
| Queue | A packet's times are computed on entry and again on a rate change: one timer event per crossing | Fixed times would let a collapse or pause spare the packets already queued |
| How a hostile relay identifies a user | A label in the padding of the Attach signal | Addresses change, and on several machines all users of a machine share one |
| Where origins run | In the user's worker, so that one clock sees both ends of a flow | Beside the gateway, which saves one of three network crossings but splits the stall and overcount checks between machines |
| Partition of a gateway | TCP forwarders, named in that gateway's own manifest | A packet filter needs root |

## Polling interval

The median delay error of one crossing was 0.54 to 0.82 ms with a 500 µs interval (idle machine) and 0.35 to 0.39 ms with 250 µs (busy machine), five runs each.
A round trip has six crossings, so the workers use 250 µs. The CPU cost of that choice was not measured.

## Profile

At scale 1 the eight workers used 4.7 cores. System calls were 47% of the samples, and UDP sends alone 31%. The largest item in the
emulator itself was `popDue`, at 4.8% with its callees. Scale 2 was valid with 9.9 worker cores, so nothing was optimized.

## Wrong guess: descriptors

The estimate was 40 sockets per user behind a symmetric NAT, and a healthy worker holds under 5,000 descriptors. The first run at scale 2
started on a busy machine and never connected properly: senders made 3.8 million attach attempts, goodput stayed under 41 Mbit/s for 110 s,
and the workers reached 20,000 descriptors, because each attempt to a new relay opens a mapping for 20 to 120 s. The run reported the harness's
limit instead of the system's failure. Beyond 12,000 sockets, a NAT now replaces its least recently used mapping. The storm did not recur in
two later runs, and its trigger was not isolated.

The same storm occurred with 3,750 users on one address, where the limit was its 28,000 ephemeral ports. Workers that share an address now divide
80% of that range. A 20 s repeat had no failed request and evicted 3,637 user mappings, so that many users per address is marginal.

## Traffic between machines

On separate machines each byte crossed three single-threaded tunnels, and the launch size needed 419 machines ([launch-size.md](launch-size.md)).
The goal was one gateway machine and one worker machine for each 250 Mbit/s.

| Question | Chosen | Rejected, not built |
|---|---|---|
| How a relay joins its machine's cell | Its first mapping binds a port that hashes there | Ports that win under any balance weight would disable the gateways' balancing. Moving a relay to its cell's machine needs a control channel |
| Which ports | All from 1024, in a FIFO, because gateways keep state per address | At 124 gateways the ephemeral range has 228 ports for a cell of 323 relays |
| The origin hop | A proxy on the gateway machine generates responses from a seed and a length | Fewer TCP acknowledgments would leave the bytes and the bursts. Moving the origin would split the stall check between clocks |

Runs of `latency.toml` at scale 1 with a warm-up of 20 s, on 3 gateway, 1 directory and 3 worker machines with 3 workers each. Each row is one run, offering about 725 Mbit/s.
Pairs of values are gateway / worker machine. Round trips are UDP probes at 100 Hz between the two, as the range over three pairs. The machines' processors differ in speed.

| Version | Cores | Goodput, Mbit/s | Relay-user bytes across machines | Tunnel cores | Busy cores | Round trip p90, ms | Probe p99 / ideal | Late segments | Fiber utilization |
|---|---|---|---|---|---|---|---|---|---|
| Placement, `a1bb887` | 4 / 4 | 556; invalid at 87% CPU, with a stall of 20.5 s | 18% | 0.47 / 0.67 | 1.3 / 3.1 | 7 to 112 | infinite | 67% | 0.43 |
| | 3 / 5 | 639 | 15% | 0.55 / 0.69 | 1.6 / 3.2 | 11 to 79 | 7.3 | 62% | 0.54 |
| | 2 / 5 | 592 | 16% | 0.52 / 0.67 | 1.4 / 3.0 | 30 to 90 | infinite | 74% | 0.48 |
| With `--origin-proxy`, product of `d416907` | 4 / 4 | 731 | 5.6% | 0.43 / 0.51 | 1.5 / 2.3 | 4 to 8 | 1.19 | 2.2% | 0.80 |
| | 3 / 5 | 730 | 5.4% | 0.39 / 0.55 | 1.3 / 2.8 | 3 to 9 | 1.22 | 2.4% | 0.79 |

We expected placement alone to suffice, and it did not. The proxy cut a gateway machine's inbound traffic from 174 to 312 Mbit/s to 37, and its packets from about 67,000 to 45,000 per second,
for 0.13 cores. The rest of the table overstates its gain: the later runs had other machines (CPU steal up to 0.27 cores instead of 1.1), no profiling and newer product code. No alternating comparison was run.

Two runs of 285 s on the same machines with the proxy were valid and kept the five promises:

- Seed 2 with one gateway loop on 4 / 4 cores: 6.0% crossed machines. The probe p99 was 1.43 times the ideal, and one pair, whose gateway and worker lost 0.27 and 0.16 cores to steal, had a round trip p90 of 35 ms.
- One of four gateways killed for 30 s on 3 / 5 cores: 38% crossed machines, and the workers still used up to 3.7 cores 3 minutes later. 37% of the segments were late, and the two gateways that shared a machine refused 2,239 flows.
  That machine's proxy had 54 failed dials, probably at its descriptor limit. Such a failure now invalidates a run.

The first three runs had both directory replicas on a machine with one core. They were overloaded by 375 starting users per second and never recovered:
55 to 75% of the stream and chat requests failed, and in the worst run 138,296 lookups produced 996 sessions. Three cores avoided it.

## Launch counts on one machine

The goal was to check the promises with 40,000 relays and 150,000 users for 930 s, on 26 cores within 45 minutes. That allows 0.55 cores per unit of scale on real sockets,
or about 1.6 core-seconds per virtual second and unit in virtual time. Every figure is one run on six cores of a busy machine, unless stated.

### Real sockets do not fit

| Rate | Scale | Warm-up | Result |
|---|---|---|---|
| 1/16 | 8 | 40 s | 100% CPU, and no flow was accepted. One eviction took 16.2 s in this invalid run |
| 1/4 | 2 | 15 s | 100% CPU, 1.7 million attaches and no goodput until the end, 50 s later (`9b480dd`) |
| 1/4 | 1 | 30 s | Valid: 2.7 cores in the workers and 0.57 in the operator's processes |

Forty times the operator's part alone is 23 cores, so no work on the harness could suffice.

### Wrong guess: a lower rate is cheaper

Scale 1 on one thread, as the mean of three 5 s intervals between seconds 35 and 70:

| Rate | Pages and chat | Core-seconds per second | Wire bytes per goodput byte | Goodput / offered | Failed requests |
|---|---|---|---|---|---|
| 1/2 | Fewer | 0.94 | 1.17 | 1.00 | 0 |
| 1/4 | Smaller pages | 1.00 | 1.27 | 1.00 | 0 |
| 1/4 | Fewer (chosen) | 0.72 | 1.23 | 0.99 | 0 |
| 1/8 | Smaller pages | 0.80 | 1.47 | 0.86 | 14,950 |
| 1/8 | Fewer and smaller | 0.84 | 1.42 | 0.90 | 256 |
| 1/16 | Smaller pages | 1.91 | 5.8 | 0.32 | 44,877 |

Probes, attaches and handshakes keep their size while the relays' rates fall, which is the likely cause. The stall and eviction bounds held in all six.

### The simulator was bound by memory latency

A profile at scale 8 had no item above 5%, and most of the large ones were the first read of an object. With smaller pages at 1/4, from second 20 to 30:

| Version | Core-seconds per second |
|---|---|
| `8ef0ecc` | 23.5 |
| Transparent huge pages for the heap | 16.6 |
| Also batched prefetching, a calendar queue of hosts, flat hash tables, one outbox per world and shared scope lists | 13.5 |

The changes of the last row were not measured separately. Neither were four later ones:

- The link queue removes departed packets lazily.
- Each of 48 workers derived the keys of all hostile identities. They now share them.
- Origins no longer copy their payload, which was the largest source of allocations.
- A first touch of memory cost about 4 s of system time per GiB, during which all threads wait. `--heap-gib` touches it in parallel at the start.

Not built: longer steps, which add delay to every hop, and thread affinity, because by estimate the worlds of one step exceed a core's L2 cache.

The calendar queue orders simultaneous deadlines differently, which made seed 0 of `TestPathsReturnGraduallyAfterAGatewayRestart` fail at `e7efdfa`. Of 30 seeds, six failed with it, and seeds 2, 4 and 16 without it and before it:
a sender evicts one honest relay as dead. That defect was not analyzed. The queue is now used only by `simulate`, so the system tests keep their executions.

### At scale 40

| Threads | Seconds | Wall time per virtual second | Observation |
|---|---|---|---|
| 22, on cores shared with other jobs | Warm-up only | | The process got 11 cores, so the timing is useless |
| 6 | 20 to 50 | 7.7 s | Interrupted at second 52, with 536,000 open flows. The promises held |
| 16, with all other cores busy | 5 to 10 | 4.6 s | Threads worked 90% of the time. The same jobs scheduled on 26 threads would take 3.1 s |

Seconds 5 to 10 cost about 20% more than the steady period. The estimate for the whole run on 26 cores is 35 to 43 minutes; it is not a measurement.
The whole scenario at scale 4 (`8883fda`, five gateways) kept the promises, with a longest stall of 9.09 s and a longest eviction of 5.8 s, and passed the derived criteria.
