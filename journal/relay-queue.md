# The relay's rate limit and queue

## Problem

A relay must keep its owner's rate within 5%, with bursts small enough for a modem's queue, on timers that are 1 to 2 ms late.
Acknowledgments and small requests share it with bulk transfers. The gateway paces downloads, but cannot stop a sender's upload.

All figures are from `go test -v ./internal/relay` in virtual time, with one mechanism changed at a time.

## Burst

Sent rate as a fraction of the limit, under overload, in the worse of two 10 s intervals:

| Burst | 500 kbit/s | 5 Mbit/s | 50 Mbit/s |
|---|---|---|---|
| 2 packets | 1.001 | 0.962 | 0.164 |
| 1 packet + 2 ms, at least 2 packets | 1.001 | 0.962 | 0.860 |
| 1 packet + 4 ms, at least 2 packets | 1.001 | 0.999 | 0.999 |

A burst equal to the timer lateness is not enough, because the relay also sleeps at least 1 ms between batches, and tokens above the burst are lost.
We chose the last row, and later [removed its minimum](tail-latency.md#a-second-search).

## Scheduler

Longest queueing delay of 30 single packets beside 10 backlogged senders at 1 Mbit/s:

| Scheduler | Delay |
|---|---|
| Deficit round robin | 103 ms |
| The same with newly active queues first (chosen) | 4.5 ms |

One FIFO queue was not built: its delay under overload is the queue limit, 300 ms. Three senders that offer 20, 1.5 and
2 Mbit/s (the last in 150-byte packets) to a 3 Mbit/s relay get 33.3, 33.3 and 33.2%. There is no CoDel, because both ends
already react to delay, and dropping from the longest queue bounds a sender that does not.

Heartbeats bypass the queue, so that their delay measures the owner's uplink; they report the shaper's backlog separately.
Signals bypass it too, which would let an attach flood take the whole rate, so they have their own budget.

## Cost

With an empty queue the state machine takes 68 to 75 ns for two datagrams and one `Advance`, without an allocation and without the system calls
(`go test -bench Forward ./internal/relay`, three runs, a shared 32-core AMD EPYC). Queued packets come from one pool per process, so a relay without a backlog holds no buffer.

## A standing queue on the owner's link

The documented median of 38 ms at 500 kbit/s came from one seed. Fourteen seeds gave 37 to 94 ms. The rate controller reacted only to delay that the virtual queue
had not predicted, so at exactly the link's rate about 100 ms stayed in the owner's queue for seconds.
Five consecutive heartbeats above 60 ms now count as congestion, and the same seeds give 27 to 31 ms.
The probe p99 of `latency` at scale 0.32, seeds 11 to 13, went from 0.844, 0.819 and 0.905 s to 0.861, 0.819 and 0.905 s.

That version took the whole delay beyond 44 ms as excess, which lowered goodput from 84 to 87% of the link to 79 to 81%. The smallest decrease, which we kept, gives
83 to 84% and 28 to 38 ms. Pausing the pacer without a decrease gave about 87% and 41 to 87 ms.

Four uploaders used only 45 to 53% of such links. One packet takes 20 ms there, which exceeded the threshold of 16 ms, so a queue in the relay's shaper counted as congestion of its link.
With a threshold of at least one packet they use 58 to 61%. Their rate hints still oscillate. Three seeds of `load-75` at scale 0.32 did not change.

## A flood of uploads

Seed 7000050 of `TestHostileUserDoesNotDelayOthers` was at its limit of 10%: 231 ms against 207 to 211. One user shared most of its relays with the flooder for 6.5 s.
We blamed the shaper's quantum of one packet, but four packets gave 234 ms, and raised a p95 of `own-bulk` from 0.17 to 0.21 s.
The cause is the gateway's model. The flood's charges keep the pacer of those relays backlogged, so responses avoid them, although the fair queue would give them half.

| Uploads and heartbeats raise the backlog to at most | p99 beside the flood (ms) | `upload-heavy` p99 / ideal | `upload-overload` goodput |
|---|---|---|---|
| 1 s (kept) | 231 | 1.13 | 68% |
| 40 ms | 220 | 1.22 | 62% |
| 15 ms | 206 | 1.45 | 51% |

The scenarios are at scale 0.3 with seed 5. Honest uploads need the backlog, so nothing changed. The seed passes since unrelated changes of the window, and the weakness remains.
