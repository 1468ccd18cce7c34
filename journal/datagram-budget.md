# Datagrams by purpose, shorter masks, and real prefetches

The targets were 1.25 times the goodput per gateway core of `de06272`, its memory of 193 MiB, masks that cost at most 1% of the goodput, and fewer datagrams.
**Only the masks met their target.** No datagram was removed, and the other changes of the same period cost more CPU time than these saved.

## Datagrams

`simulate peak.toml --scale 0.25`, seconds 25 to 65, one seed, at `386328f`, with each datagram counted by its frames and its caller. The values are per user and second, and a forwarded datagram counts once.

| Purpose | Sent | Least | Why the surplus stays |
|---|---|---|---|
| Full data packets, both directions | 24.5 | 24.0 | Resends |
| The last packet of a message | 0.9 | 0.9 | No other data packet is partly filled |
| Repair symbols and copies | 1.5 | 0 | They protect the p99 |
| Acknowledgments alone | 1.8 | 1.2 | There is one per 19 downloaded packets. A third answer requests, and a longer delay lengthens their loss timers |
| Polls and their replies | 1.2 | 1.0 | The stall bound |
| Other probes and their replies | 0.9 | 0 | New paths and the eviction bound |
| Opens, flow states and messages | 1.0 | 0.3 | Copies of opens, and the exchange of FINs |
| Heartbeats | 1.8 | 0.5 | The relays' rates, and the detection of an exit in 480 ms |
| Traversals | 2.1 | 0 | The capacity behind NATs |
| Attaches, refreshes and NAT keepalives | 1.6 | 0.3 | The demand window |
| All | 37.6 | About 28 | |

"Least" is an estimate for this workload with the present packet size. The surplus is a quarter, and no part of it exceeds 6% of all datagrams.
The gateway sends 8.0 messages, of which 5.8 are bursts of data with 4.1 packets each. [Longer bursts cost latency](gateway-cpu-by-events.md#what-failed).

| Not built | Estimated saving | Why not |
|---|---|---|
| Datagrams of 1,392 bytes where they pass | 9% of the datagrams | A lost large packet needs a probe of its size, so a search for the MTU changes the leases, and repair symbols need one size |
| 1,232 bytes everywhere | 2% | It moves users with a smaller path MTU to TCP |
| A heartbeat inside a forwarded datagram | 3% | The kernel steers the two to different loops |
| Requests acknowledged after 100 ms, to share the response's packet | 0.5% | It delays the resend of a lost request |

## Masks and headers

Goodput over capacity at 4.5 times the arrivals of `peak.toml`, scale 0.06, seconds 25 to 75, six paired seeds, in virtual time. The reference is a build whose masks change nothing.

| Masks | Mean overhead of a signal; a small packet; a traversal's probe (bytes) | Loss of goodput (range) |
|---|---|---|
| `386328f` | 46; 15; 46 | 1.5% (1.2 to 2.1) |
| A nonce of 7 bytes, no length field, padding of 0 to 15 | 30; 7; 30 | 1.2% (0.9 to 1.7) |
| **Padding of 0 to 12, and probes as one cipher block** | 29; 6; 13 | **0.7%** (-0.2 to 1.6) |

This scenario is shorter than the one that [gave 2.6%](relay-protocol-3.md#what-the-masks-cost), which was not repeated.
The padding is that small because a relay now charges an unverified address with the largest padding of both answers to an Attach. With 0 to 15, the Attach would have grown beyond its earlier size.

Six bytes less in every datagram, emulated in the link, gained another 1.0% (0.6 to 1.6). **They were not built**, because only about four can go safely.
A stream frame's header fits into six bytes, but a repair symbol must cover a whole segment, and its header needs ten. Truncated flow IDs or offsets would let a delayed packet put wrong bytes into a stream.

## Prefetches

The prefetches were ordinary loads, and [earlier searches](gateway-cpu.md#a-third-search-by-counting) had concluded that deeper ones gain nothing. That holds only for loads, which block the instructions behind them.
[An experimental build](prototypes/prefetch-switches.patch) switched each change at random in every iteration of one loop at scale 0.5, and a regression of the thread's CPU time gave their effects.
These are two runs on a busy machine, with a standard error of 0.15%. A switch without any effect measured 0.0% in both. A first run, by wall time on overloaded cores, gave that switch 2.3% and was discarded.

| Change | The loop's CPU time | Adopted |
|---|---|---|
| The prefetch instruction for whole structures; for single lines | -3.2%; -0.9% | Yes |
| Woken sessions; their paths | -0.9%; -0.8% | Yes, in batches, which equal a pipeline |
| The next segment's bytes | -0.5% | After each packet, but not before a turn's first |
| The flows and records that an acknowledgment confirms; housekeeping | -0.3% each | Yes |
| The send cipher, relays before a turn, the send buffer, flow IDs | Within 0.2% of zero | No |
| Ready sockets; all paths for a poll | +0.3%; +0.6% | No |

## Memory and allocations

A collection takes about 0.2 s of CPU time at 3,750 users. We had guessed 60 ms, so a smaller heap cost more than expected.
The headroom fell from 400 to 150 ms of traffic, which saves about 25 MiB. Collections rose from 0.8 to 3.4% of a profile, even after tables and samples stopped allocating half of the garbage.

| MiB at peak load | `de06272` | `65a3e46` |
|---|---|---|
| The gateway's heap and runtime | 140 | 120 |
| Its shared memory: downloads 49, flows 6, paths 5, sessions 1 | In the heap | 61 |
| The program's pages, counted once for each of three processes | 48 | 62 |
| The directories' heaps | 25 | 27 |

The downloads' buffers follow from 95 MB/s that wait about 0.4 s for their confirmation. `cost-gateway` allocated for new paths and messages, and not per packet: it now shows 0.05 to 0.08 in three runs.

## Whole runs

`peak.toml` on real sockets from second 20 to 50 or 55, on a machine of 32 cores that ran nothing else, with a new seed for each pair.

| Commit | Method | Goodput per core over `de06272` | Operator's RSS (MiB); `de06272` |
|---|---|---|---|
| The masks, the prefetches and the smaller heap, on `0cb714b` | Alternating | 1.04, 1.02, 1.08 | 241 to 247; 196 to 199 |
| `65a3e46` | Alternating, while the host withheld CPU time | 1.09, 0.93, 0.73 | 248 to 255; 197 to 199 |
| `65a3e46` | Side by side on 16 cores each | 0.92, 0.92, 0.94, 0.92, 0.98, 0.93 | 249 to 254; 197 to 200 |

The wire ratio was 1.187 to 1.194. In the last row the probes' p99 was 2% higher on average (-2 to +5%), and the whole harness needed 18% more CPU time, against 5% in the first.
The loss between the first and the last row was not bisected, and the methods differ. A profile shows 1.6% for the samples of replacements. Senders now also open twice as many ports for traversals, which slows the shared kernel.

## Saturation

On ten cores, `cost-scaling` with four loops left the gateway at 2.3 cores, while the load generator filled its six. In a profile the generator took 2.5 times the gateway's CPU time, and no lock of the gateway was among the largest entries.
On 32 cores, that ratio lets the generator saturate about nine loops. The 14.3 Gbit/s of 16 loops are thus probably its limit, and the gateway's needs a second machine.
