# Checks that could not fail, and one benchmark command

## Gaps

A review ran builds with deliberate faults through the fleet. Several passed.

| Gap | Now |
|---|---|
| With no FIN forwarded, 0 of 333 bulk transfers failed: no byte was pending, so they were "progressing" | A request fails after 10 s without any byte, beyond its response delay |
| An origin's reset turned into EOF passed, because no origin reset | `origin_reset_share` |
| A delivered count that ran ahead passed, because it was right at the end | It is sampled every 50 ms while upload bytes are pending |
| An upper limit without samples passed | It fails, except for `refusal_s` and `eviction_s`, where no sample is the best outcome |
| An EOF before a flow's first byte named no flow, and was ignored | Those beyond the number of flows that sent nothing are truncations |
| Colluders reported only after 10 to 59 s | They report at once |
| Directory bytes omitted pushed candidates; the slowest 1% omitted failed probes | Both included |
| The audit compared a blackhole's total with the allowance of the whole fault | It also runs a token bucket in nftables |
| A stall beyond the origin proxy is not charged | `stall_s` is the longer of the waits at the origin and at the proxy; [see below](#the-origin-proxys-hop) |

A count that advances when the gateway confirms, instead of the origin, is not in the mutation check. The fleet's origins read at once, so that count is true there. The system tests have origins that do not.

## The origin proxy's hop

| Option | Assessment |
|---|---|
| Measure at the proxy, and count the longer waits in a headline | Used first. A run passed although applications had waited over 10 s, and the gateway's own traffic can cause that hop's loss |
| Such a wait invalidates the run | Rejected: the format defines validity |
| Measure at the origin only | Rejected: if the hop delays the bytes before a gap, the origin sees a shorter gap than the proxy |
| Charge the longer of the two, and report the proxy's maximum beside it | Chosen. It matches a run without the proxy, which charges the origin's TCP hop too. The cost: one TCP retransmission on top of a legal 9.3 s stall fails the run, and only the second figure and the incident's kind show why |

## Mutation check

| Option | Assessment |
|---|---|
| Switches in the product | Rejected: they would be linked into `lirra` |
| A diff per mutation | Rejected: the files that the review's diff touches were being moved and rewritten |
| Code inserted at the start of a named method, through `go build -overlay` | Chosen. One build has all eleven, and five of them only wrap `machine.Socket` |

Wrong guesses: `no_eviction` passed three times, and we first blamed the product's other defenses. The scenario's two blackholes had simply exited. Suppressing only the stall error did not break promise 3 either, because the session's timeout also resets flows in time.

## Fair baselines

`uniform` and `relay-ack` were capped at 10 relays while the default grows to 16, and `relay-ack` ran without pooled state. Both now differ from the default only in their own rule.
`relay-ack` on `liars.toml` and `liars-none.toml`, scale 0.15, virtual time, one run each:

| Policy | p99 / ideal without liars | With liars | Swallowed | Longest eviction |
|---|---|---|---|---|
| `adaptive` | 1.16 | 1.14 | 0.09% | 2.9 s |
| `relay-ack` with pooled state (chosen) | 1.31 | 1.25 | 0.73% | 124 s |
| `relay-ack` without | 6.2 | 3.3 | 1.96% | 146 s |

Pooled state also protects this baseline from liars, so the comparison understates the harm of naive scoring.

## One benchmark command

Three commands had three launchers, two SOCKS clients, three reports and two ways to pin cores. `lirra-fleet bench` has one of each, and the directory cases now measure a real `lirra directory`.
The load of the `cost-*` cases keeps its own 56-line origin on the event loop: a change would make its CPU figures incomparable with earlier ones.
The reset and half-close cases stay, because the audit has no reset by the client.

| Library | Measurement | Decision |
|---|---|---|
| `x/net/proxy` | | Used. Only its error text tells a refusal from a broken handshake |
| Strict `go-toml` decoding | v2.4.3 rejects `user_count = 3750.0`, which the format allows | The reflection decoder stays |
| `hdrhistogram-go` | 45 kB per histogram at 0.66% error, or 336 kB at 0.07%. Ours has at most 0.5%, and about 11 kB for 0.1 ms to 100 s. It also lacks infinite samples and exact sums | Ours stays |

## Nondeterministic tests

The tests with real time ran 112 times in two groups on a loaded machine: plain, with the race detector, on two cores and with the portable event loop. Two runs failed.

| Test | Failure | Cause | Remedy |
|---|---|---|---|
| `TestPublishNeedsADurableMajorityAndRefusesForks` | `EADDRINUSE`, 1 of 56 | A replica restarts on its ephemeral port, which another socket can take meanwhile | A port below the ephemeral range |
| `TestShutdownReportsUndeliveredBytes` | A reset before the write, 1 of 110 | Inferred from the code: the origin's listener closes while the gateway still runs, and resets a connection that it has not accepted | The origin outlives the network |
