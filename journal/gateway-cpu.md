# Gateway CPU time at peak load

Real processes, `peak.toml` at scale 1, 20 s windows, single runs on a 32-core machine that ran other jobs. Identical builds gave 0.66 to 0.71 Gbit/s per core.

| Change | Result |
|---|---|
| Scheduling fields of a path in two cache lines, a prefetch loop, a new plan only when a window blocked, bursts of at least 4 packets | Path planning fell from 15.4% to 3.9% of the profile. The total did not move beyond the noise |
| Polling every 3 ms instead of 0.5 ms | 0.79 Gbit/s per core. At 2 ms one upload fell from 2.8-4.4 to 1.2-1.8 Gbit/s, so the default became 1 ms until the fix below |
| Huge pages for the heap | 0.67 against 0.66 in the same run. Not adopted |
| One event loop instead of two | It saturated: 630 of 741 Mbit/s |

The roofline assumes bursts and long flows. Peak traffic has neither: a send call carries 3.0 datagrams on average, there are 0.41 received
datagrams per sent one (acknowledgments, uploads, heartbeats), and 360 connects per second. System calls are 44% of the profile, and no other
item exceeds 6%. Longer bursts would save at most half of the 23% spent sending, and would lengthen every relay's queue, so we kept 25 ms.

Sealing an introduction with an anonymous box cost five scalar multiplications in all, and was 56% of a simulation's time during an attach
storm. One key per sender process needs two. The price is that relays can recognize that process across address changes.

## Cache misses and the polling interval

A profile at `5a99718` put about a third of the time on first loads of sessions, paths, ciphers, relays and packet records. On the test machine a random
load from 96 MiB takes 180 to 340 ns if it depends on the previous one, and 23 to 37 ns as one of 16 independent loads.

Other jobs moved the cost of one build between 8 and 11 µs per packet. So each comparison ran two builds as the two gateways of one `peak.toml` run (scale 1, one loop
each, 35 s), and again with the builds exchanged. A value is the geometric mean of such a pair's ratios of CPU time per packet.

| Change | CPU time | Decision |
|---|---|---|
| Per batch, load what every packet needs (session, path, cipher, relay), with a smaller `Path` and the next row | 0.945, 0.949 | Adopted |
| Packet records in slabs of 16, and a load of the flow IDs | 0.983. `confirmTracked` halved in the profile | Adopted |
| Prefetch instructions instead of loads, also for the next segment and the chosen paths | 0.970, 0.979 | In `3a24ee9`. The instructions need assembly, and the brief requires Go, so they became loads, and [most were then removed](#prefetches-as-plain-loads) |
| Polling every 3 ms instead of 1 ms | 0.88 without the exchange, where identical builds gave 0.97 | 2 ms adopted: a bulk sender wakes 2.7 ms before its relay runs empty |
| Load all paths, relays and outstanding packets of each session | 0.98, 0.97 without the exchange, both overloaded | No gain: the time moved into the loads |
| Profile-guided optimization | 0.98 without the exchange, and five times the allocations | No gain |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap | 0.953 | Not adopted in this form; see [Huge pages](#huge-pages) |
| All adopted changes, including those under "Memory" | 0.885, 0.891, 0.900 | |

Whole runs with seeds 41 to 43, alternating between `5a99718` and `3a24ee9`:

| | Before | After |
|---|---|---|
| Gbit/s per core | 0.74, 0.79, 0.79 | 0.87, 0.85, 0.86 |
| Probe p99 (s) | 0.942, 0.923, 0.878 | 0.951, 0.923, 0.861 |
| Operator RSS (MiB) | 228, 233, 227 | 201, 203, 199 |

System calls are now about half of the time, so 1.7 Gbit/s per core would need fewer and longer bursts.

The interval had been lowered to 1 ms because it limited one fast upload to one socket buffer per poll. A write of 128 KiB now cancels the next pause. At 3 ms that
raised a SOCKS5 upload from 1.4 and 1.4 to 3.2 and 2.7 Gbit/s. A fixed interval still [slowed closed loops](#a-polling-interval-that-follows-the-load) without network delay: `lirra-cost relay` carried
3.5 to 4.5 Gbit/s instead of 4.2 to 6.0. Cancelling the pause after a send of 128 datagrams in long bursts did not speed up one download (three alternating runs).

## Memory

An object with pointers and over 512 bytes has an 8-byte allocation header, so the 704-byte `Path` took 768 bytes, and its budget 64.

| State | KiB per idle user |
|---|---|
| `5a99718` | 18.8, 19.1, 19.5 |
| Path and budget in 640 bytes, session in 1,024 | 16.9 |
| Also a collection at 20% growth instead of 30%, and a released map of handshake limits | 15.8, 16.4 |
| At 15%, where the collector takes 1.7% of the CPU time at peak load | 15.6, 15.7, 16.1 |

Most allocations in `lirra-cost gateway` were each flow's first confirmed ranges. Sharing that storage lowered them from 0.011-0.013 to 0.003 per packet.
Peak traffic still causes 0.13 per packet. Its heap profile shows flows, paths, handshakes and the Reed-Solomon library.

A relay's 20.3 to 20.5 MiB include 12 MiB of the executable and 1.4 MiB of the C library. With `CGO_ENABLED=0`, as in a release, it is 19.0 to 19.2 MiB.

## Two suspected regressions

- **One-core goodput.** With 128 outstanding requests the core was 77 to 91% busy. With 256 it saturates, and `e87cc30` and `5a99718` are equal: 2.5 to 3.2 and
  2.6 to 3.1 Gbit/s in four runs. With 48, eight commits from `e87cc30` to `95c57a7` rose from 0.9 to 1.0. The limit on a warm start was a wrong guess: removing it changed nothing.
- **SOCKS5 below HTTP.** The HTTP flows reused the session that the SOCKS5 flows had ramped up. On that session SOCKS5 downloads at 5.0 to 5.9 Gbit/s and HTTP at 5.0 to 6.1.
  On a new session `e87cc30` gave 2.9 and 3.1, and `5a99718` 2.7 and 3.2.

## A download regression that did not reproduce

In three alternating rounds of `lirra-cost flow --duration 4s`, `3c08aec` downloaded more slowly than `5a99718` in 10 of 12 pairs, down to 1.5 Gbit/s.
Two of its three runs had also waited far longer for the host's CPUs. Three more rounds on an uncontended host gave overlapping ranges: 3.1 to 3.2 against
3.1 to 3.4 Gbit/s for SOCKS5 on a new session, and 4.8 to 5.3 against 4.7 to 5.6 on a warm one. `docs/performance.md` reports all six rounds.

## A polling interval that follows the load

The fixed 2 ms cost `lirra-cost relay` a fifth of its goodput. That gateway moves over 600 datagrams per interval, and a loop at peak load about 110. Three alternating runs on six cores of a busy machine:

| Rule | Gbit/s | Decision |
|---|---|---|
| 2 ms | 5.0, 5.1, 5.5 | |
| 1 ms | 4.9, 5.6, 6.3 | |
| No pause | 3.0, 5.8, 5.9 | |
| No pause after an iteration of 256 datagrams | 3.8, 4.2, 4.8 | Worse |
| At most the time of 256 datagrams, measured over 10 ms | 4.5, 5.5, 6.8 | |
| The same with 512, the capacity of the send queue | 5.6, 5.9, 6.0 | Adopted |

On an idle machine, five alternating runs with `--warm-up 4s` gave 3.60 (3.24 to 3.89) Gbit/s at `71b910e`, 4.63 (4.11 to 4.76) there with 1 ms, and 4.42 (4.19 to 4.60) at `b09856b`.
The rate is still rising after 4 s: with `--warm-up 8s` the commits give 4.54 (4.49 to 4.80) and 5.91 (5.51 to 6.43). At peak load the rule changes the CPU time by +0.04%, with a standard error of 0.12%.

We hoped that it would replace the exception for a write of 128 KiB. Without that exception a warm upload fell from 3.5-4.3 to 2.0-2.5 Gbit/s, so it stays.

## Prefetches as plain loads

Separate runs cannot resolve 1%. A patched build drew a random bit for each change every 25 ms, and logged the process's CPU time, datagrams, messages, TCP calls and connects.
A linear regression within groups of ten such slots, without residuals beyond three deviations, gives each change's effect while every other is on half of the time.
The table covers 12 runs of `peak.toml` (scale 1, two loops, 50 s each, 22,620 slots), half of them with huge pages. The standard error is 0.12%.

| Change | CPU time | Decision |
|---|---|---|
| Paths and relays in `planPaths` | -2.39% | Kept |
| The same in `rankPaths` | -0.94% | Kept |
| Sessions, paths and ciphers of a received batch | -0.50% | Kept. On a busy machine, -1.5% |
| Outstanding packets in `handleAck` | -0.20% | Removed |
| Sessions before `Advance` | -0.17% | Removed |
| The next segment in `SendBuffer.CopyTo` | -0.04% | Removed |
| The chosen paths in `planPaths` | +0.13% | Removed |
| Paths in `checkHealth` | +0.18% | Removed |
| New: the oldest packets in `checkHealth` | +0.13% | No gain |
| New: `runtime.LockOSThread`, because the two loops moved between seven threads | +0.77% | Worse |
| New: `IP_PMTUDISC_DO`, which generates no IP identifiers | -0.96% | Not adopted: the kernel would stop fragmenting for a relay with a small path MTU |
| New: polling every 4 ms | -3.84% | Not adopted: it exceeds a bulk sender's 2.7 ms |

`efdc528` has the five removed ones. Switched together on a busy machine, they had saved 0.59% (standard error 0.17%; four of the five runs exceeded the limit on link lag).
In six pairs of whole runs on an idle machine, goodput per core without them was 0.988 to 1.012 of that with them. A load cannot retire before its data arrives, so it helps only beside other misses.

The same method on `lirra-fleet simulate` (`peak.toml`, scale 8, 11 threads, six runs, standard error 0.12%). Its threads spin, so the measure is the time per datagram. Larger scales were not measured.

| Prefetch | Time | Decision |
|---|---|---|
| `prefetchIndirect` | -2.40% | Kept |
| `prefetchDue` | -1.56% | Kept |
| Endpoints and payloads of inbound datagrams | -1.36% | Kept |
| `prefetchMessages` | -1.00% | Kept |
| The hosts of a calendar bucket | -0.32% | Kept |
| The checker's batches of relay inputs | -0.08% | Removed |
| NAT mappings and hosts of inbound datagrams, in three passes | +0.38% | Removed |

The directory's sampler was [measured with plain loads](directory.md#each-change-alone) before, and not again.

## Huge pages

Fleets of `peak.toml` ran side by side on an idle machine with `transparent_hugepage=madvise`, on six seeds, and exchanged their cores between runs.

| Option | Goodput per core, relative | Operator RSS | Decision |
|---|---|---|---|
| Allocate 512 MiB at the start, apply `MADV_HUGEPAGE` and free it, as the simulator does | 1.057 to 1.079 | +3 to +7 MiB | Rejected: khugepaged may refill what the runtime releases, and the runtime clears the whole allocation if it overlaps used pages |
| Every 3 s, `MADV_COLLAPSE` on each 2 MiB range with at most 1/16 absent | 1.044 to 1.068 | -1 to +4 MiB | Adopted. 89 to 93% of the anonymous memory is in huge pages |
| The same with at most 1/4 absent | 1.055 to 1.077 | -1 to +4 MiB | Under 1% more, for four times the bound on added memory |

With the adopted option and without the removed prefetches, goodput per core rose from 0.94 (0.86 to 0.96) to 1.00 (0.91 to 1.01) Gbit/s between seconds 30 and 90, and probe p99 changed by -1 to +2%.
Memory still falls after a surge: to 0.81 × in `overload.toml`. In a run on a busy machine, a release of 33 MiB left only 58% in huge pages.

- The first version collapsed every range in every pass. Each call drains the LRU lists of all cores even if nothing changes, which took 0.5% of the CPU time.
- One collapse took 1.6 to 32 ms on a busy virtual machine, and may block the loops' page faults meanwhile. Collapses therefore take at most a tenth of the time.
- Hosts with `transparent_hugepage=always` or `never` are left alone, and were not measured.

## The roofline at peak load

In a `perf` profile of `1cffdb8`, the kernel takes 46% of the gateway's time and AES-GCM 6%. UDP sends are 23%, TCP writes 6%, receives 4%, TCP reads 3%, and connects and closes 5%.
A third of the kernel's time is the loopback device's delivery to the receivers, which a NIC driver would replace.

From 0.94 Gbit/s per core, those 52% alone give 1.8. The target of 1.7 would thus leave 3 of the other 48 points for the whole protocol. Apart from the prefetches, no function there exceeds 1.5% by itself.
The regression above attributes 40% of the time to the number of sent messages and 12% to the number of datagrams. The target therefore needs fewer and longer bursts, which is a change of the scheduler.

## Memory of idle users and of a relay

Five alternating runs on an idle machine, ten for `idle`:

| Measure | `71b910e` | `b09856b` | Target |
|---|---|---|---|
| Relay RSS (MiB) | 20.3 (20.2 to 20.4) | 18.8 (18.8 to 18.9) | 20 |
| The same with `CGO_ENABLED=0` | 19.0 (18.9 to 19.1) | 17.3 (17.2 to 17.5) | 20 |
| KiB per idle user | 16.2 (15.9 to 16.4) | 15.9 (15.6 to 16.1) | 16; missed in three of ten |

Of the relay's gain, 0.8 MiB comes from [smaller receive batches](event-loop.md#receive-batches). The rest is the gzip writer that each request for `/metrics` allocated; the page is now uncompressed.

An idle user's live heap was 12.1 KiB: ten paths 6.2, four flows 2.5, two ciphers 1.5, the session 1.1. The collector's 15%, the remainders of spans, and 4 MiB of buffers and handshakes
from the users' arrival make up the rest. An object of the 640-byte class takes 683 bytes of its span, so moving `Flow` to the 576-byte class saves 0.4 KiB by calculation. The measured ranges overlap.
The same move for `Path` would save 1.1 KiB, but needs 64 bytes less.

With three contended cores, `idle` gave 20.7 KiB at `1cffdb8`, with 44 MiB of chunks in the heap: a one-byte response holds a chunk of 16 KiB until it is confirmed. Smaller first chunks were not built.

## After the prototype

[gateway-cpu-prototype.md](gateway-cpu-prototype.md) reached 1.23 times `327d0ea`, partly at a cost in latency. The target was 1.5. **We did not reach 1.0**: the new rate control, path leases and
[rate-sized socket buffers](flow-buffers.md) cost more than these changes saved. Side by side on a quiet machine, `peak.toml` gave 0.86 and, with 4 ms polling, aligned turns and 2% more wire bytes, 0.91 times its goodput per core.

| Change | Gain by itself | Decision |
|---|---|---|
| `IP_PMTUDISC_DO` with a fallback; a cached send lookup | 1% in the profile; none visible | Adopted |
| Join origin writes in the middle of long uploads | 6.8 to 6.3 s of 111 in two profiles | Adopted |
| One `TCP_INFO` query per socket | 0.7% in the profile | Adopted |
| Windows of one second for fast flows | Reads fell from 6.1 to 4.8% of the profile, against 2.7% at `327d0ea` | Adopted |
| Bulk turns at multiples of 16 ms on a loop with 256 sessions | Not separated | Rejected: the simulated p99 rose by 3% on both of two seeds. The commit "Align the bulk turns of a busy gateway" has it |
| Repair symbols without the codec's buffer pools | Half of the allocated bytes; the collector took 3% | Adopted |
| Polling every 4 ms | 3.8% earlier | Rejected: it adds about 1 ms to each of a request's passes through the loop |
| Sealing without a copy | All copies are 2% of the profile, mostly cache misses | Not built |
| Long bursts, later acknowledgments, fewer heartbeats, `runtime.goyield` | See the prototype | Not adopted: the first three change what rate control measures, and the last needs `linkname` |

On loopback, a small receive window moves the origin's transmission into the gateway's `recvmsg`, so a part of the read cost would not occur with a NIC.

**Roofline.** In a `perf` profile at 0.70 Gbit/s per core, system calls take 46% (UDP sends 23, TCP reads and writes 10, UDP receives 4, connects and closes 4), AES-GCM 6% and repair coding 1%.
Free protocol logic would thus give 1.9 times that rate. 1.5 times `327d0ea` would leave about 4 of the other 47 points, so it needs fewer messages, not faster code.

## A second search for the lost CPU time

**No change came of it.** `perf` ran on the gateways of two simultaneous `peak.toml` runs for 20 s, at 0.85 and 0.73 Gbit/s per core. A sample is 0.5 ms.

| Samples, callees included | `327d0ea` | `ae97e2e` |
|---|---|---|
| Total | 34,983 | 39,108 |
| System calls | 17,222 | 17,434 |
| Of those, `sendmmsg` | 9,141 | 8,643 |
| AES-GCM | 2,379 | 2,636 |
| Origin reads | 1,252 | 2,296 |
| `runTurn` without `sendNextPacket` | 1,564 | 2,639 |
| `handleAck` | 2,452 | 3,117 |
| Prefetch loads, partly within the rows above | 1,392 | 2,163 |

Origin reads, scheduling and acknowledgments explain two thirds of the difference. A sent message holds 2.9 datagrams, against 3.0.

**Roofline.** System calls, AES-GCM and repair coding take 52%, so free protocol logic would give 1.9 times the rate of `ae97e2e`, or 1.7 times that of `327d0ea`.
The target of 1.5 allows 23,300 samples. That leaves 2,900 for logic that takes 18,600, so it requires fewer messages.

An experimental build switched five prefetches independently every 20 ms. A regression of each loop's busy time gives their effects.
This is one run on a busy machine (4,253 slots), with a standard error of 0.63%. None was adopted: only the first two exceed twice that error, and no test or whole run checked them.

| Change | Busy time |
|---|---|
| Inline the loads of `prefetchPaths` and `prefetchRelays` with `runtime.KeepAlive`, without a call or package `reflect` | -1.9% |
| Also load byte 60 of each `relaystate.Relay`. We suspect that an allocation header moves `flags` and `timeoutCount` to a second cache line | -1.4% |
| Load all woken sessions before `Advance` | -0.7% |
| Load an acknowledgment's paths and their oldest packets first | -0.6% |
| Load paths and their oldest packets in `checkPaths` | -0.3% |

Comparisons of profile-guided optimization and of 4 ms polling were invalid, because the machine was saturated. Longer bursts, fewer acknowledgments and larger datagrams were not tried again.
Running both loops on one thread was not built: together they already need a whole core.

**Idle memory** was 17.5 against 15.75 KiB per user in one run each. A heap profile shows about 13 KiB live: paths 5.1, flows 2.4, ciphers 1.5, the session 1.3, its rate control 0.9 and relay attachments 0.7.
The users' arrival allocates more than twice the live size, much of it for key derivation, and the runtime returns those pages slowly.
We did not force a collection after the arrival, because that would improve the benchmark and not a busy gateway.

## A third search, by counting

**The regression remains, and 1.5 times `327d0ea` is out of reach of these changes.** Two or three fleets of `peak.toml` ran side by side on an idle machine with one seed, seconds 15 to 35.
Identical builds then differ by at most 1.2%. The search began at 0.81 to 0.86 times `327d0ea` (four runs).

| Count | `327d0ea` | `6f7d163` |
|---|---|---|
| Sent datagrams; sent messages; received datagrams (thousands per run) | 2,848; 990; 1,235 | 2,890; 1,042; 1,271 |
| Sleeps; polls, per second | 706; 1,945 | 679; 1,995 |
| TCP reads; writes, per second | 2,123; 2,594 | 2,381; 2,262 |
| `setsockopt` per second | 2,164 | 11,287 |
| Profile samples in 16 s: gateway; directories | 12,851; 23 | 14,667; 538 |

Message counts thus explain little. The largest single cause was outside the gateway, where no earlier search had looked: a directory woke for each delayed answer of the NAT lifetime test.
Much of that is a transient, because all senders start together. Origin reads (980 against 525 samples) and the code of turns and acknowledgments make up most of the rest, in pieces below 1%.
The machine has no hardware counters, so cache misses were not counted.

A simulation gave these rates per second, converted to scale 1: 52,000 calls of `Advance`, 20,000 plans of 12 paths, 7,700 scans of path timers and 50,000 acknowledgment blocks.
Of 27,000 sends of sessions, 14,000 are bursts of long messages, with 4.4 packets on average, and 8,600 are acknowledgments, echoes, probes and control packets.

| Change | Goodput per core, by itself | Decision |
|---|---|---|
| Send a directory's delayed answers every 100 ms | The directories fell from 5.3 to 2.0% of a core | Adopted |
| Inline the prefetch loads | +1.8% (standard error 0.2) | Adopted |
| No prefetch of flow IDs | +0.4% (the same) | Adopted |
| A relay's scheduling fields in one cache line, measured with 32-bit packet numbers and collections at 10% | -0.8%, +1.1% | Adopted; no gain was resolved |
| Prefetch woken sessions, their paths, acknowledged paths, timer scans, housekeeping, heartbeats or the send cipher | Each within 0.4% of zero | Rejected |
| Keep a loop parked between sparse events | None, also in the directories | Rejected |
| Pin the loops to cores | -0.7%, -1.1% | Rejected |
| Profile-guided optimization | +1.0% | Rejected: within the noise |
| Collections at 100% growth | +0.7%, and 29 MiB | Rejected |
| Wait until a path's window has room for 6 packets | -0.8% | Rejected |
| `runtime.goyield` instead of preemption | +1.8%, +1.9% | Rejected: it needs `linkname` |
| No `SO_BUF_LOCK` around reads | About +0.6%, from doubling the calls | Rejected: the kernel would enlarge a slow flow's buffer |
| Polling every 4 ms; 8 ms | +4.5%; +7.2% | Rejected: the probes' p50 rose by 8 and 14 ms |
| One loop | +10% | Rejected: the p50 rose by 19 ms, at about 90% of a core |
| Acknowledgments after 50 ms | +2.9% | Not adopted: it lengthens every loss timer, and its p99 was not simulated |
| Longer bursts of long transfers | +4.3% | [Not merged](#longer-bursts) |

The prefetches were switched at random every 40 ms in 12 runs. The other rows are one or two pairs of runs.
We guessed that thread migrations and serial cache misses were the cost. Pinning and deeper prefetching refute both.
Together, `goyield`, 4 ms polling, 50 ms acknowledgments and longer bursts gave +15.5%, which only about restores the rate of `327d0ea`.

### Longer bursts

A gateway's burst may take up to half of a relay's queue. The p99 is the mean change over paired seeds of `simulate --scale 0.3`, with its standard error.

| Burst | Goodput per core | p99 of `peak.toml`, 8 seeds | Of `field.toml`, 4 seeds; 10 others |
|---|---|---|---|
| 8 packets or 50 ms, while more data follows | +4.1% | -1.4±0.5% | +3.0±1.3%; +0.4±1.1% |
| The same for all long messages | +4.6% | -0.7±0.6% | +3.0±1.3% |
| 12 packets or 80 ms, for all long messages | +6.4%, with the rule on 6 packets | -0.1±0.9%, the same | +3.2±2.2% |
| 8 packets, for all long messages | +2.5% | | Not run; -1.0±0.7% |
| 16 packets, while more data follows | +4.3% | Not run | Not run |

The first three raise the p50 of `load-80.toml` by 1.0 to 1.4% (scale 0.25, 8 seeds), and its failed requests from 1.1 to 1.8%. Only four of those seeds passed, with or without them.
[prototypes/long-bulk-bursts.diff](prototypes/long-bulk-bursts.diff) is the last row, bounded by the relay's free queue. It has had no simulation, test run or mutation check.

### Roofline

Of 14,667 samples, UDP sends take 21%, TCP reads and writes 11%, UDP receives 5%, connects and closes 5%, waits 3% and AES-GCM 6%. Free protocol logic would thus give twice the rate of `6f7d163`,
or 1.7 times that of `327d0ea`. The target allows about 8,600 samples, which leaves 1,100 for logic that takes 7,200. It needs fewer requests for confirmation, keepalives and heartbeats, and larger datagrams, all at once.

### Idle memory

**No run met the target of 16 KiB.** All rows but the last are from an idle machine.

| State | KiB per idle user |
|---|---|
| Before | 17.5, 18.0 |
| 32-bit packet numbers, which move `Path` from the class of 512 bytes to 448, and collections at 10% growth | 16.5, 16.6, 16.6 |
| The same at 7% | 16.2, 16.3 |
| At 10% without huge pages | 16.7 |
| At 8%, with a digest instead of each answered handshake request, and 16 bytes less per TCP socket | 16.5, 16.7 and a run without a result, on a saturated machine. Not measured on an idle one |

About 13 KiB are live: paths 4.4, flows 2.2, ciphers 1.5, the session 1.4, sockets 1.2, rate control 0.9 and relay attachments 0.7. The rest is the heap's peak during the users' arrival.
Another 16 bytes less in `Path` would save 0.5 KiB by calculation.
