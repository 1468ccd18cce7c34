# The event loop

## Problem

On the test machine one UDP send costs about 6 µs and sealing a packet about 1 µs. A gateway's cost is therefore set by the number of
kernel messages and wake-ups. Two goroutines per connection would also cost 6 KiB per flow, against a budget of 16 KiB per user with four flows.

## What each technique gains alone

`go test ./internal/netio -run '^$' -bench Forward -benchtime 1x` forwards 1,200-byte datagrams from 256 sockets under Poisson load. In the last column
they arrive in bursts of 8 that alternate between two destinations. Each row is a patched copy with one change. Values are process CPU µs per datagram,
median (range) of three interleaved runs, with `GOMAXPROCS=2`, on a lightly loaded 32-core AMD EPYC guest with Linux 7.3 and Go 1.26. Receive batches held 32 messages.

| Variant | 10/s | 3,000/s | 40,000/s | 160,000/s |
|---|---|---|---|---|
| As committed | 314 (225-392) | 47.4 (46.5-51.4) | 13.0 (12.6-15.5) | 3.37 (3.36-4.05) |
| Wait in an ordinary blocking system call | 1,400 (730-1,610) | 70.4 (67.0-73.5) | 13.8 (13.7-14.1) | 3.53 (3.48-3.78) |
| Always park in the runtime's poller | 280 (210-302) | 48.1 (45.4-50.7) | 13.8 (13.8-14.0) | 3.49 (3.31-3.50) |
| `Syscall` instead of `RawSyscall` for UDP | 512 (447-631) | 50.5 (49.6-50.6) | 13.6 (13.5-14.4) | 3.67 (3.61-3.69) |
| No GSO | 254 (246-289) | 48.5 (48.4-48.5) | 13.0 (13.0-13.6) | 8.71 (8.61-9.32) |
| GSO only for adjacent datagrams | 271 (262-274) | 47.7 (44.7-51.5) | 13.4 (13.0-13.5) | 7.04 (6.69-8.50) |
| No GRO | 220 (216-241) | 44.8 (44.2-48.6) | 12.9 (12.5-13.3) | 4.74 (4.54-5.14) |
| `IP_PMTUDISC_DO` added | 237 (151-278) | 48.4 (47.6-49.2) | 13.0 (12.7-13.0) | 3.33 (3.29-3.41) |
| `CoalesceInterval` of 1 ms added | 248 (232-292) | 37.2 (34.5-39.0) | 10.5 (9.73-11.2) | 2.62 (2.53-3.07) |
| Portable implementation | 460 (381-475) | 81.7 (80.3-92.8) | 27.8 (26.3-27.9) | 14.5 (14.5-16.2) |
| As committed, `GOMAXPROCS=1` | 212 (173-212) | 48.6 (47.0-50.0) | 14.2 (13.3-15.0) | 3.63 (3.32-3.69) |
| Ordinary blocking call, `GOMAXPROCS=1` | 506 (460-538) | 136 (127-141) | 20.4 (20.3-21.3) | 5.40 (5.33-5.47) |

The load process runs the same variant, so the GSO and GRO rows include the effect on arriving datagrams.

- Most of GSO's gain needs grouping by destination across a whole flush, because a multipath sender alternates between relays.
- The ordinary blocking call is the worst way to wait. It wakes sysmon, and without a spare processor the runtime hands the loop's processor to another thread.
- A coalescing interval of 1 ms saves about 20% when each wake-up has little work. On the real gateway at 1 Gbit/s of 100 KB responses, intervals of 0, 0.5 and
  2 ms gave 2.28-2.38, 2.56-2.59 and 2.17-2.72 Gbit/s per core (two runs each on a busy machine; a third fell to 0.4-0.6 in all three). That is within the noise.
- At 40,000/s with coalescing, `perf` attributes 95% of the time to system calls, and 38% to the loopback delivery inside `sendmmsg`.

## Wrong guesses

- Holding the processor in a raw `epoll_pwait2` was expected to beat parking clearly. It saves several system calls per wait, but with one loop the difference is within
  the range of the runs. With several loops, which all park through one poller thread, it is unmeasured. If it gains nothing there, delete it and `ReserveProcessors`.
- `IP_PMTUDISC_DO` avoids the generation of IP identifiers. It gained nothing and is not used.
- Receive batches of 16 instead of 32 were expected to save up to 1 MiB of a relay's RSS. No change was measurable: about 13 of its 21 MiB are pages of the executable.
- Reading 8,192 instead of 256 datagrams per iteration was expected to help a CPU-starved gateway after a 2 s pause. Flows broke with both values.

## Receive batches

With GRO, a busy relay fills all of its 64 KiB receive slots. Three alternating runs of `lirra-cost relay` on a busy machine:

| Messages per call | RSS (MiB) | Gbit/s per core |
|---|---|---|
| 16 | 19.9, 20.0, 20.1 | 15.1, 12.5, 12.7 |
| 4 | 19.1, 19.1, 19.3 | 14.2, 12.2, 13.0 |

Relays and senders use 4. A loop that coalesces keeps 16, because it finds more messages per poll and a gateway prefetches per batch. The cost without GRO was not measured.

## Failures that tests found

- A parked loop could miss its wake-up. Arming a nested epoll set did not always signal an event that had arrived just before. The loop now polls again after arming.
- A portable socket missed a reset that followed the peer's FIN, because its reader had ended. It now checks with an empty write every 250 ms.

## Kernel behavior that shaped the code

- A GRO message is steered to one `SO_REUSEPORT` socket as a whole, although its datagrams belong to different sessions. Shards pass them on through bounded inboxes, without allocating.
- `SO_REUSEPORT` would let a second gateway process join the first one's port silently, so the first socket binds before it sets the option.
- If `write` consumes a reset, `read` returns EOF. The first error is therefore sticky, and the portable reader waits for a concurrent write before it accepts an EOF.
- A read stops at a TCP urgent mark, so a short read does not prove an empty queue after `EPOLLPRI`.

## Limits

A socket bound to a wildcard address replies from the address that routing selects. IPv6 zones are not supported. The portable implementation was run only on Linux.
On Windows it cannot query the kernel's send queue, so a byte counts as acknowledged once the local kernel has it.
