# Directory: cost per lookup and refusal under overload

Target: 50,000 lookups/s on reused connections and 15,000 on new ones, on 8 cores, with a p99 under 10 ms. That allows 160 and 533 µs of CPU time per lookup at
full utilization. The figures of the first three sections come from `lirra-directory-load` on 32 cores with a load average of 20 to 50, so only large differences count.

## Cost

In the first profile on reused connections, system calls took 18% and sampling 17%. The table gives µs per lookup for three alternating runs of
`-scale 0.5 -duration 3s`.

| Variant | Reused | New | Decision |
|---|---|---|---|
| Original: decoded tables, binary search, one signature check per push | 144, 156, 145 | 588, 583, 581 | |
| Encoded tables, guide table, gateway token cached per connection | 103, 103, 111 | Not run | Kept |
| The same, with each response coalesced into one write | 148, 103, 148 | 581, 505, 507 | No gain; removed. Commit ec3025b has it |
| The previous row with P-256 in place of X25519 | Not run | 502, 531, 535 | No gain |

Identical binaries ranged from 103 to 148, so these runs do not establish an end-to-end gain for any variant. The isolated one is clear: sampling and encoding
one response takes 3.5 to 3.9 µs without allocation from the encoded table, against 9.5 to 9.8 µs and 9.5 kB from decoded entries (`BenchmarkAppendSample`,
`BenchmarkSampleAndEncode`). The guide table and the token cache were not measured by themselves.

A lookup on a new connection costs 450 to 500 µs, so 15,000 per second need about 7 of the 8 cores, and the p99 misses its target. The TLS handshake is 38% of
that profile and sampling 6%. Session resumption was not tried: crypto/tls still runs the key exchange, which would leave only the 5% of the signature to save.

## Refusal

| Mechanism | Result at 20,000 new connections/s |
|---|---|
| One limit of 8,000 requests/s per core | Not run: it cannot trigger, because a core completes about 2,000 handshakes/s. Senders use only new connections |
| A second limit of 2,000 first requests/s per core | 14,860/s served, none refused, p99 1,712 ms |
| A TLS alert before the key exchange while the run queue stays long (kept) | 12,919 and 15,259/s served, the rest refused, p99 41 and 70 ms |

The second limit was a wrong guess twice over: the cores saturated below it, and a 503 after the handshake costs nearly as much as the answer. The alert is not
authenticated and carries no delay, so the client still tries other replicas and supplies the 5 s itself. On reused connections a refusal still costs most of
an answer, so relief comes from clients that honor the delay; the benchmark's clients do not.

With a limit of 64,000/s, golang.org/x/time/rate admitted 68,937 to 82,121/s: it reads the clock before its lock. machine.TokenBucket admitted 63,939 and 60,906/s.

## Defects found by review

- Table and manifest bodies of 4 MiB were buffered before authorization, on up to 16,000 connections, and a manifest was decoded before its signature was checked.
- A gateway offered its manifest again only after a failed push. A replica that restarted from an old disk between two pushes kept serving revoked users.
  Gateways now compare the serial of every response.
- One NaN or negative weight made replicas refuse the whole cell's table.
- A different manifest with an equal serial was acknowledged and ignored.
- A removed gateway's table was still served, and never freed.

## Roofline of a new connection

On one core at 1,875 lookups/s a lookup cost 456 to 462 µs: X25519 107, Ed25519 33, system calls 117 (four writes, then the FIN), sampling 25, and the rest
in the TLS key schedule, net/http and allocation. The floor for TLS 1.3 from the standard library is about 200 µs: P-256 73, Ed25519 33, and about 95 for
accept, two sends and close on loopback. P-256, a connection loop in place of http.Server, and one segment for response, close_notify and FIN reached 372.
The same code costs 400 to 435 on 8 cores. What remains above the floor is diffuse, and mostly inside crypto/tls.

## Each change alone

From here on, 8-core figures come from an otherwise idle virtual machine. Its host has other tenants: the virtual cores waited 0.1 to 77 s per run, and the
p99 follows that wait. The table gives µs per lookup at 15,000 new connections/s, in four alternating rounds.

| Variant | Rounds | Decision |
|---|---|---|
| Reference (5da2cb4) | 434, 414, 402, 398 | |
| X25519 | 459, 437, 431, 419 | P-256 kept: 21 to 29 less in every round. "No gain" above was noise |
| The client closes, without `Connection: close` and TCP_CORK | 441, 427, 427, 424 | Cork kept: 7 to 26 less in every round. A manifest fetch now needs its own connection |
| No TCP_DEFER_ACCEPT | 422, 416, 405, 404 | Removed; 85f769b has it |
| No early stack growth | 416, 414, 408, 406 | Removed; 85f769b has it |
| GOGC 100 in place of 400 | 424, 410, 417, 399 | Setting removed |
| GOGC 1600 | 477, 464, 458, 450 | Worse, with a p99 of 16 to 286 ms. Probably page faults |
| Four accepting goroutines on duplicated descriptors | 434, 417, 420, 409 | No gain, so SO_REUSEPORT was not tried |
| The client sends Finished and the request in one write | 429, 402, 403, 390 | Within the noise; not adopted |
| Second reference, with reused goroutines (0da75f9) | 421, 422, 408, 406 | |
| One goroutine per connection | 426, 416, 412, 410 | Reuse removed |

Both kept differences are smaller than the range between rounds, so they rest on the pairing within each round. The connection loop was not measured alone on new
connections. On reused ones, where only it, the sampler and the summaries changed, 112 to 113 µs became 78 to 87. fasthttp was not tried, because it would link
compression libraries into every relay. Session tickets were not tried: they save only the signature, and issuing one has its own cost.

`BenchmarkAppendSample` hid the sampler's cost, because its one table stays in the cache: 3.5 µs, against 24 to 29 µs in `BenchmarkAppendSampleUncached`. One loop per
table lookup lets the misses overlap: 14 to 17 µs.

## The tail

- The replica's mark phase took 30 to 60 ms of CPU time with 120 MB live. Of that heap, 52 MB were the empty introduction channels of 400 gateways, which hold
  pointers. With slices the p99 was 8.0 to 13.9 ms against 9.8 to 14.1 (and one run at 514), which is within the noise. It is kept for the memory.
- Much of the tail was the generator's. Its collector stalled all 1,000 clients at once, which real senders do not share. A ballast took the p99 on new connections from
  13.9, 8.0, 11.9 and 12.0 ms to 10.9, 9.6, 6.6 and 4.6. The report now has a column for the generator's own start delay.
- That ballast raised the p99 on reused connections from 5 to 15-33 ms, mostly as start delay in the first case of a run. Decoding samples on the stack removed the
  8 kB per lookup that cycled through the enlarged heap: 5.0, 12.2 and 6.4 ms against 33.8, 17.6 and 23.5.

Old (861b77c) and new (4cac5ec) replicas, alternately, both under the corrected generator, each with its own senders' handshake:

| Case | Old p99 (ms) | New p99 (ms) | Old µs | New µs |
|---|---|---|---|---|
| Reused | 40, 8.9, 6.5, 5.3, 15, 6.5 | 6.5, 4.4, 4.3, 4.9, 4.7, 4.5 | 104-112 | 73-81 |
| New | 43, 41, 26, 24, 28, 28, 86, 37, 36 | 41, 7.0, 7.8, 8.6, 7.3, 6.0, 12.2, 12.5, 9.1 | 497-509 | 413-437 |

In four of six runs the new replica served all of 20,000 new connections/s, so `new-overload` provoked no refusal and failed its check. It now offers 30,000, of which the old
replica serves 9,851 to 10,517/s and the new one 15,109 to 18,569/s.

## A replica without enough CPU time

Two replicas on one weak core collapsed at 375 new users/s and did not recover. To reproduce it, seven busy loops shared the core of
`-cores 1 -relays 2000 -clients 50000 -cases new -duration 15s`. The default of 1,000 clients hides a collapse, because it bounds the queue. Once refusals alone
exceed the CPU time, the listen backlog of 4,096 holds more than 3 s of work, and nearly every client has timed out before its handshake.

| Replica | Served/s of 2,250 | Served/s of 4,500 |
|---|---|---|
| 861b77c | 44, 28, 23; three quarters time out | 38, 31, 27; nine tenths time out |
| Cheaper connections (3969528) | 221 (one run) | 64, 80, 56 |
| Also a refusal without parsing, and after 1 s in the queue by TCP_INFO | Not run | 71, 24, 47 |
| Also at most 64 accepted connections per core that have not yet run (kept) | 218, 226, 192; no timeout | 124, 127, 77; a sixth time out |

A semaphore around whole handshakes was rejected, because stalled clients would hold its slots. A refusal still costs about 50 µs, so a higher load would need a shorter
listen backlog, which was not built. At 750/s, where the old replica did not collapse here, it served 88/s and the new one 136/s; the refusal fraction seems to overshoot.

## A user's first lookup

In the run on 1,000 machines, senders refused 982 requests, most of them at the start. We profiled `-cores 1 -relays 2000 -cases new-uncached -scale 0.1`, where a lookup costs 516 to 521 µs:
system calls 24%, the user's certificate 21%, P-256 20%, the TLS signature 9%, allocation 6% and sampling 3%. The first four are a floor of 380 µs with the standard library, so we changed nothing.

- `GOGC=800` gave 518 µs, although this heap is small.
- A precomputed table for the root key could save about 14% by estimate. It needs our own Ed25519 verification, and was not built.

That scenario asks each of two replicas for about 83 lookups/s, or 4% of a core. In one run each, both replicas shared one core with busy loops:

| Busy loops | Refused requests at `9f05a29`, the commit of that run | At `b09856b` |
|---|---|---|
| 7, 15 | 0 | 0 |
| 23 | 8,110 | 1,114 |
| 31 | 6,671 | 1,894 |

Refusals thus need a replica with less than about a seventeenth of a core. `9f05a29` predates the cheaper connections and the bounded queue of the sections above.

## Cell summaries

Every push returned every summary in JSON. With 1,200 gateways and almost no lookups, loopback carried 5,774 to 5,782 Mbit/s and the replica used 1.75 to 1.89 cores.

| Option | Output with 1,200 gateways | Decision |
|---|---|---|
| Binary records of 24 bytes | 550 Mbit/s (computed) | Still quadratic |
| Deltas | The same, because every push changes the load | |
| A rotating window of 128 cells | 60 Mbit/s (computed) | A drain would arrive up to 5 s late |
| Deltas within a budget, by priority (kept) | At most 3,098 bytes per push, or 60 Mbit/s | 1,250 to 1,253 Mbit/s in total and 0.73 to 0.82 cores, with the generator's constant summaries |

The publisher rebuilds the full list, so its consumer is unchanged, except that it now finds each cell in a map rather than by a linear search. In the unit test, summaries were up to
0, 2 and 10 s old with 120, 400 and 1,200 cells. Balancing was not run with such ages, and the simulated directory still returns all summaries. The next limit is the tables: 1 Mbit/s per gateway at every replica.

## Connections per address

A fixed limit per address must be either too low for a carrier's NAT or too high to protect anything. Refusing the largest source's new connections at the global limit
would let one client lock out its whole NAT. Closing that source's oldest connection does not, because a lookup needs its connection for only a few round trips. Sources of up to four
connections are exempt, so that a crowd of ordinary users waits instead of evicting each other's lookups. Filling the table therefore takes 4,000 addresses or /48 prefixes.
