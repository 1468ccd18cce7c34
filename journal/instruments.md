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

A count that advances when the gateway confirms, instead of the origin, is not in the mutation check. The fleet's origins read at once, so that count is true there. The system tests have origins that do not:
with that mutation, 19 of the first 20 seeds of `TestRandomFaults` fail. A fleet key for slow origins was not built, because the check itself drains the origin every 50 ms.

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

The unmutated `endings` run had a goodput of 0.952 of the offered bytes, against a limit of 0.95, and we once reverted two product changes because it fell below.
The whole gap was cancelled uploads, whose buffered bytes are offered but never delivered: that class had 0.79, and the others 1.00. The limit therefore measured the size of a buffer.
The three other classes now need 0.999, and no request may fail.

## Colluders

A report closes its path, and the colluder's policy made it by evicting the relay, which also quarantined it. Behind a symmetric NAT a colluder ran out of relays, and broke its own flows.

| Option | Assessment |
|---|---|
| Spare the last relays | Not built: the colluder would report less as its candidates run out |
| Send the report, and return the relay to the candidates | Chosen. `gateway-paused` at scale 0.3 has 0 broken flows instead of 8. Two colluders in `ci.toml` send 56 reports, as before |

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
| `TestStartNamesTheCauseOfAnError` | Once, on a saturated machine; its output was lost | Inferred: it copies a state directory while the manifest is written in the background. 1,000 runs did not reproduce it, nor did a delay of 2 s in each write | The relay is closed once before the copy |
| The real-socket tests of `lirra-fleet` | Goodput below a quarter of the offered bytes, at load averages of 185 to 300 on 32 cores | The simulations' threads starved the workers: link lags of 0.4 to 2.5 s | Those packages run at nice 10, and CI runs the fleet's tests alone. Skipping the assertions of an invalid run was rejected as weaker |
| The same, twice more | Link lags of 0.5 and 1.0 s | A worker needs a third of a core, and the compilers of `go test` still starved it | As root, those tests run at nice -10 |
| `TestPortMappingMakesASymmetricRelayPublic` | A panic in the PCP mock, three times in 20 minutes | The mock ran `nft` for every retransmission. On a slow machine the relay timed out and tried NAT-PMP | One `nft` call per mapping, and other protocols are ignored |
| `FuzzSessionOperations` | 1 of up to 90,000 inputs; the other 51 targets passed as many | In the product: each socket event restarted the stall timer of a datagram flow's unconfirmed end | The timer runs from the end |
| The same | 1 of 61,000 inputs | In the fixture: a suspended upload outlived the 40 s of the test after the sender had lost all paths. Without a link test the session ends only after 63 s | The fixture reports a working link, like a sender. 175,000 further inputs passed |
| `TestFlowSurvivesChangeOfNetwork` | Once, on a saturated machine: the flow stalled | Inferred from the log: creating the new router took most of the stall timeout, and the user had no link meanwhile | None yet; 12 later runs passed. The test should create the router before it deletes the link |
| `TestFirewallThatAllowsOnlyTCPPort443` | Once, on a branch that changed the loss verdict: the only relay stopped delivering | Not found. Probably that branch evicted the relay for loss, which it no longer does | None. 84 later runs passed |

Two runs of the short system tests gave the same datagram digest in every test, and the property tests pass 10,000 cases each instead of 100.

## Workers that exited with status 2

We had suspected the harness. Repeating `field.toml` at `e4036e6`, scale 0.9, on four cores showed a nil dereference in the product's scheduler after 20 s: a resend moved a flow to the other queue
during its turn, and the turn then popped an empty queue. `1a31a21` fixed it four minutes after that commit, and since `7ae80db` only the scheduler's loop removes a flow from a queue.
A failed worker's crash report is now part of the run's error.

## Generated scenarios

A throwaway generator, written from the format's description alone, drew 400 files with random keys, distributions, events and criteria, for 100 relays and 40 users.
`simulate` accepted all, and all kept the five promises (longest stall 9.2 s, slowest eviction 5.5 s). One file with every key gave 4.62 Mbit/s in `simulate` and 4.61 in `run`, with 20 and 19 broken flows.
