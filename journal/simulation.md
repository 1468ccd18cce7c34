# Virtual time

Time bounds cannot be asserted on a busy machine, and a rare failure on real sockets cannot be
replayed. The state machines do no I/O, so they also run in a discrete-event simulation. All figures
are from a 32-core AMD EPYC that ran other jobs at the same time.

## Running a scenario on several threads

48 virtual seconds of `peak.toml` take about 175 CPU seconds, so one thread is far slower than real
time. Each gateway and each 800 hosts get their own world. Worlds exchange datagrams only between
steps of 1 ms, so thread scheduling cannot affect the result.

| Barrier between steps | Wall time | CPU time |
|---|---|---|
| Atomic counter and `runtime.Gosched` (kept) | 21.6 s | 112 s |
| Channel and `WaitGroup` (not committed) | 32.5 s | 70 s |

That is one simultaneous run of each, for 24 virtual seconds, at a load average of about 60. Spinning
wastes a third of the CPU time, but tuning waits on wall time. For many runs at once, use `--threads 1`.

Wrong guesses:

- Packet handling was expected to dominate. In the first profile, X25519 took 56% of the time: senders
  made 67,854 attach attempts for 7,700 attachments, and sealed introductions for them.
- The first virtual socket shared one buffer between its ends. Origins run beside their users, in
  another world than the gateway, so it was rewritten to pass segments.

## What the seeded tests found

The first 1,500 random seeds had no integrity error, truncation, overcount or second connect. They and
the directed tests found these faults:

| Symptom | Cause | Fix |
|---|---|---|
| Eviction after about 33 s, in 3% of seeds | After quarantine, both ends sent three full-size probes, more than the 4,096-byte allowance | Two probes, and the gateway's only after a large packet from the sender |
| Eviction after 27 s | A gateway restart erased its suspicion of a path | The relays of a lost session start on probation |
| Flows with blocked readers broke as stalled | All credits together exceed the receive memory, so data was discarded | The receiver pauses blocked flows while memory is scarce |
| A half-closed application saw EOF, then lost its upload | The origin's FIN was written before the socket's first event | The FIN waits 2 ms after `Attach` |
| Up to 8 honest relays flagged after an address change | Packets lost in the outage counted as path loss | They are not counted |
| Over 3 s to resume behind NAT | Introductions carried the old address | Resuming discards the observed addresses |
| Opens failed during a drain, and after a 2-minute suspend | A refusal did not start the failover; the open went into an expired session | Both are checked before the open is transmitted |
| A bulk flow waited 2.8 s behind short flows | Its allowed wait grew with theirs | The queues alternate once a bulk flow is overdue |

The first fix for the last row gave overdue bulk flows strict priority. Under overload all of them are
overdue, so short flows and resends starved, and flows broke.

Two checks were wrong at first. One counted a withheld FIN as a stall while the origin was not reading.
The other required the sender to know of a half-close that was still behind the socket's receive
window; `docs/guarantees.md` states that limit.

## Can the checks fail?

Each row is one deliberate fault in the production code, run on 60 seeds of `TestRandomFaults`.

| Fault | Failing seeds | Most frequent violation |
|---|---|---|
| A broken flow closes its socket without a reset | 28 | silent truncation |
| Written bytes count as delivered | 60 | false report of success |
| Flow IDs are not retired | 60 | second connect |
| Lost data is not resent | 48 | failure without a cause |
| The FIN is not withheld | 40 | EOF before the upload was delivered |
| The repair decoder is skipped | 60 | integrity error |
| Three probation probes from each end | 1 | late eviction |

## Repair by columns

Packets need not be aligned to symbols, so one lost packet can damage two symbols. It damages each byte
column only once, so the decoder divides the columns into stripes, and n repair symbols restore any n
lost packets. Moving 50 KB through both buffers takes 7 µs without an allocation. With four lost packets,
encoding and decoding raise that to 89 µs and 188 allocations (`go test -bench . ./internal/transport/stream`).

## Independent review of the two half-close checks

A model that wrote neither the checks nor the transport reviewed both replacements and accepted them.

- The stall check exempts only the client's wait for a FIN, and only while its own upload is undelivered. Bytes and resets still count, and the
  origin's check covers the upload whenever the origin reads. Sending that FIN would itself break the invariant.
- The EOF check now runs at the sender's `CloseWrite`, the last moment at which the sender can decide. It no longer exempts a paused sender, so it
  is stricter there. It exempts a FIN of the same virtual instant, which seemed likely to hide the race at `Attach`. It does not: without the 2 ms
  wait, the half-close and random tests report 200 violations on 200 seeds each.
