# Flow buffers and resets

All real-time figures are single runs on a 32-core machine with a load average of 60 to 120, Linux with BBR.

## Buffers hid progress from the writer

Sixteen downloads from a default nginx shared 2 Mbit/s. At `327d0ea` nginx closed 13 of them within 200 s, because a write had blocked for 60 s.
Linux wakes a writer only after a third of its send buffer has drained, and it sizes that buffer by the congestion window, which never shrinks it.
The gateway's 224 KiB reads made the kernel's tuning open a large receive window, and the origin's buffer followed.

The figure of the next table is the longest blocked write of 16 such downloads, and for an upload the time from the last write to its arrival. Each row adds to the one before.

| Change | Download (s) | Upload (s) | Kept |
|---|---|---|---|
| `SO_RCVBUF` and `TCP_WINDOW_CLAMP` follow the read rate; segments of 3,400 bytes on loopback; smaller reads for slow flows | 48.9 | 5.6 | Partly |
| A first read of 64 KiB; shrink only the clamp | 39.9 | 5.5 | The first read |
| The window is the whole `SO_RCVBUF`, 64 KiB from the handshake on, resized before each read | 33.8 | 3.8 | Yes |
| A window of 250 ms of the rate instead of 100 ms, for fewer reads | 37.7 | 4.8 | Yes |
| No floor of one second of the rate; applications start at 16 KiB | 33.9 | 4.8 | Yes |

The last row matters at 1 Mbit/s, where an upload of 3 MB arrives 6.4 to 8.0 s after its last write instead of 12.3 to 14.4 s. Segments of 7,400 or 15,600 bytes alone gave 8.6 to 10.8 s.

Wrong guesses:

- `TCP_WINDOW_CLAMP` alone does not limit a window: with a clamp of 16 KiB, 117 kB were queued.
- Without it, a larger `SO_RCVBUF` does not raise the window either. Every loopback test passed while a download from an origin 80 ms away ran at 3.9 Mbit/s.
  With both options it gives 107 to 111 Mbit/s on a link of 120, against 113 at `327d0ea`, and a 1 MB request takes the same time within 10% at 20, 80 and 300 ms.
- We expected a smaller window to give a smaller send buffer. That holds for CUBIC (160 to 430 kB). With BBR near the gateway, windows of 16, 32 and 64 KiB all ended at 1.1 to 2.6 MB,
  and real nginx still closed one download of 16. BBR took delayed acknowledgments of 33 to 44 ms for the round trip. `TCP_QUICKACK` after each slow read gives 1.2 to 1.9 MB; before the read it does nothing.
  With the last row of the table, all 16 are at 1.25 to 1.34 MB.

- A buffer that `SO_RCVBUF` has locked drops segments inside its window when they need more memory than the kernel expected. The writer then backs off for as long as it was blocked, and flows stalled for 11 to 24 s.
  Shrinking only closed windows left 59 to 250 drops per run. Never locking, or only after growth, let the kernel's tuning return: 50.5 and 14.7 s in the table's terms.
  The buffer is therefore locked only during each read, and gets an eighth more room afterwards. A writer on the same host can still lose 2 to 20 segments per run during reads, which it resends at once; at 6 ms there were none.

**Remaining limit.** A third of 1.3 MB in 60 s is 7 kB/s. Below that rate per flow, nginx with BBR still times out: 23 of 32 downloads on the same link, before the last two changes.
Likewise, a local application with BBR keeps 1.1 to 1.4 MB in its own send buffer. The added room after reads undid half of the gain at 1 Mbit/s: the upload of 3 MB ends 8.0 to 10.3 s after its last write (six runs), so a 10 s timeout can still expire.
A window of 125 ms gave 9.4 to 11.1 s and was not kept. With the final settings, nginx closed none of 16 downloads in 200 s, at an MTU of 1,500 or 65,536.
Reading ahead faster than the path drains would only postpone that, and would delay every later byte of the flow.

`SO_RCVBUF` stops at `net.core.rmem_max`, 208 KiB by default, so a larger window returns the socket to automatic tuning with `SO_BUF_LOCK`. That path gave 111, 111 and 97 Mbit/s at the three round trips.

## The memory limit was no bound

With `--buffer-memory 16MB` and 2,100 blocked readers, a gateway held 82 MB and its kernel 210 MB. Every flow could always read one more chunk, and bytes beyond the peer's credit stayed for as long as the reader was blocked.

- A flow now reads only within its credit, and a paused flow still sends what it has read. So send buffers always drain.
- Each user may hold a share of what is still *free*, like the dynamic thresholds of a shared-memory switch. That needs no count of active users, and k heavy users leave a part for the next one.
- Beyond its share, a session's flows take turns with reads of half a second of its rate divided by their number, so all progress.
- A receiver without memory writes in-order data straight to the socket, and suspends the peers of blocked readers.

The case now uses 6.4 MB and 39 to 46 MB in the kernel, and another user completes 110 of 110 requests. With a window of 128 KiB per socket the kernel held 262 MB, so a socket starts with 16 KiB once half of the budget for windows is used.

Reading only within the credit first broke the stall bound: the last segment looked like the end of a message, so the receiver did not time its wait. Each read now takes one byte more,
which is stored outside the chunks. It also lets a flow without memory announce that it has data, and see an EOF.

## Bytes before a reset

An origin that answered 413 and closed with the request unread was heard in 0 of 30 runs. Now the end whose socket fails first sends what the kernel had received, for up to 2 s, and the other end writes it for up to 0.5 s.
We rejected a reset frame with a final offset, because a flow would then be both ended and retransmitting, which every liveness check would have to know.
The first version counted the stall bound from the end of the wait, and one of 200 degraded-gateway seeds exceeded it. It now counts from the socket's error.

## The user rate limit

`--user-rate` reserved 20 ms of the rate for every socket call. At 100 Mbit/s, 100-byte pushes to 600 flows took over 10 s. The limiter now charges the bytes transferred, and divides one second of the rate among the waiting
sockets, so that 200 flows in both directions progress at 128 kbit/s.

## The cost of locking the buffer during reads

`473d9ee` ended stalls of 11 to 24 s from dropped origin segments. It also lowered `cost-flow` from 1.0 to 3.2 Gbit/s to 0.15 to 0.27, measured beside its parent.
A revert restores the rate and the stalls. With the lock, `backpressure.py download` takes 33 to 54 s, and exceeds its 45 s in two of six runs.

Skipping the lock once the window reaches `maxBatchWindow` gave 1.4 to 2.5 Gbit/s on warm sessions, but 0.07 to 0.34 on new ones (one run of 1 s each, beside the test suite).

## The buffer only grows, and the clamp follows the rate

This replaces the resizing described above. Linux 6.18, load average 10 to 85. The kernel's behavior was read in the source of 6.12.

`473d9ee` shrank the buffer by an eighth before every read, while the writer could still fill the larger window, and grew it only every 100 ms.
`ae97e2e` never shrinks it, and sets only `SO_BUF_LOCK` around a read. `cost-flow` returned to 1.9 to 3.1 Gbit/s, and `nstat` counted no receive-queue drop or timeout in ten runs of `backpressure.py`.

A BBR writer's send buffer is three congestion windows. Near the reader, that window is three bursts of 64 KiB plus a multiple of the bytes in flight.
`TCP_WINDOW_CLAMP` bounds the bytes in flight, not the queue, so it can shrink without a drop. The rest is a floor of about 29 s for the script's download.

| Design | Download (s, limit 45) | Upload (s, limit 7.5) | Runs |
|---|---|---|---|
| No lock | 65 to 70 | 9.4 to 16.5 | 3 |
| No lock; restore the size after the kernel has enlarged it | 69 to 70 | 13.1 to 17.0 | 3 |
| `ae97e2e`: lock during reads | 38 to 43 | 6.2 to 7.4 | 7, 8 |
| The same with segments of 1,400 bytes | 39 to 41 | | 2 |
| A clamp of 16 KiB on slow reads instead of `TCP_QUICKACK` | 39 to 43 | 4.5 to 4.9 | 2, 3 |
| The same without the adaptive read size | 37 | | 2 |
| A clamp of 16 KiB, a buffer of 128 KiB and a first read of 128 or 224 KiB | 41 to 47 | | 6 |
| A clamp from 8 KiB that follows the rate; no adaptive read size | 32 to 34 | 6.1 to 6.7 | 7, 3 |
| `81d8040`: applications start at 8 KiB, on a listener without MPTCP | As above | 2.3 to 3.3 | 4 |

With the last row, an upload of 3 MB at 1 Mbit/s ends 4.4 to 5.1 s after its last write, instead of 9.6 to 15.4 s with the row before.

A flow that gets 256 KiB ahead of 512 KiB/s receives 416 KiB from the budget, and the kernel then tunes its buffer, with no further `setsockopt`. The budget does not count that later growth.
`buffer-memory` held 29 MB in the kernel. From origins at about 20, 80 and 300 ms, a download on a link of 50 Mbit/s gives 46.6, 46.7 and 46.9, against 47.0 to 47.1 at `327d0ea` (one run each).

Wrong guesses and open points:

- We tuned the application's window for several rounds with little effect. Go's listeners use MPTCP by default, and their connections did not get the listener's buffer of 16 KiB.
- `TCP_QUICKACK` enlarged an application's send buffer from 1.25 to 1.6 MB.
- Segments of 1,400 bytes should have halved the origin's buffer, which Linux rounds per segment to a power of two. On this kernel 1,460 bytes already fit 2 KiB. A kernel with a larger `MAX_TCP_HEADER` may differ.
- On `peak.toml` at `ae97e2e`, origin reads take 5.9% of the gateway's time, against 3.6% at `327d0ea`. Larger first reads need the larger buffer, which fails the download's limit.

## Drops while the buffer is locked

A read's window update wakes a nearby writer, which can refill the buffer before the unlock. Each acknowledgment rounds the window up to its scale, so the last segments may not fit.
A locked buffer drops them and advertises a zero window, and then rejects their resends until the next read. After a minute of that, the writer's timeout is 40 s, and no window update shortens it.

The socket's drop count is now read before and after each locked read. After a drop, the buffer gets room for one more window, charged to the budget, and returns to its size at the first read after 3 s.

| 420 downloads that are slow for 88 s, origin at 0.3 ms, Linux 7.3 | Stalls over 10 s | Longest (s) | `TCPRcvQDrop` |
|---|---|---|---|
| Before, two seeds | 18; 87 | 40.2; 42.7 | 18; 90 |
| With the room, three seeds (the first with an earlier, narrower condition) | 0; 0; 0 | 3.5; 4.4; 2.6 | 29; 98; 51 |

The drops remain, and each now costs about 0.6 s. One of the 1,260 origin sockets still had over four timeouts in a row, without a stall.
The longest blocked write of 16 downloads is 32.6 s against 34.4 s (one run), and an upload ends 2.0 to 3.1 s after its last write, against 2.3 to 2.6 s (four runs).

The cost is two calls of 0.47 µs per limited read: four for a 50 kB response, and 21 for a fast download of 100 MB. In 11 and 12 alternating runs on two cores at a load average of 100, a download gave a median of 2.75 Gbit/s (2.20 to 4.06)
against 3.09 (2.44 to 4.09), an upload 1.23 (1.07 to 1.39) against 1.19 (1.04 to 1.51), and a 50 kB request cost the gateway 771 µs against 799. No difference exceeds the range of identical runs.

Rejected by reading the source of Linux 6.12:

| Option | Why not |
|---|---|
| No lock, or the kernel's tuning after a drop | The writer's send buffer grows, as in the table above |
| A larger buffer during the lock | The window is computed from the same size, so it overflows at that size instead |
| Locking only a `MSG_PEEK` that consumes the kernel's measurement | On the same host, a round trip is shorter than the read, so the kernel measures again |
| Comparing the drop count only after the read | It also counts window probes |

The first test passed without the fix, because the drop that it waited for was such a probe.

## Why the clamp was reverted once

With `81d8040`, the mutation check's unmutated `endings` run had a goodput of 0.9491 of the offered bytes, against 0.9528 before and a limit of 0.95. The traversal order, which was reverted with it, had no part.
Virtual time has no kernel sockets, so the only cause could be the removed limit on a flow's first read. It lost no data: without cancelled uploads, both builds reach exactly 1.
A cancelling application aborts once the sender has *read* its bytes, and those that are still unsent count as offered. A larger read makes the abort earlier.
The limit stays, and the ratio is 0.9528 again. Cancelled uploads use up 94% of that criterion's margin.

Three alternating runs of `cost-flow` at a raised priority, in Gbit/s. The load average fell from 132 to 45.

| SOCKS5 | `327d0ea` | With the clamp |
|---|---|---|
| Download on a new session | 2.33, 3.06, 2.82 | 1.84, 2.80, 2.49 |
| Upload | 2.58, 3.35, 3.32 | 1.75, 2.98, 2.99 |
| Download, warm | 3.27, 4.13, 4.02 | 2.99, 3.73, 4.18 |
| Upload, warm | 3.36, 3.97, 3.90 | 2.45, 3.10, 3.93 |

A new session needs about a second to reach its rate. On a busy machine a warm upload has 0.6 to 0.8 times the old rate, with the sender's core 73% busy and no more resends; the profiles show no single cause.
At `d434864` and the default priority, with a load average of 60 to 140, a new session gave 1.90 to 2.01 down and 1.58 to 1.95 up, against 2.09 to 2.41 and 2.23 to 2.39. Warm, it gave 2.36 to 3.27 and 1.99 to 2.28, against 3.02 to 3.16 and 2.92 to 3.21.
