# Directory: cost per lookup and refusal under overload

Target: 50,000 lookups/s on reused connections and 15,000 on new ones, on 8 cores, with a p99 under 10 ms. That allows 160 and 533 µs of CPU time per lookup at
full utilization. All figures come from `lirra-directory-load` on 32 cores with a load average of 20 to 50, so only large differences count.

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
