# Review of changes to fault tests

A model that wrote neither the tests nor the changes checked that each changed test is as strict as before. Fleet figures are single runs in
virtual time with seed 1, unless noted.

| Change | Verdict |
|---|---|
| `herding.toml` gained small requests (`02e823b`) | Stricter, except for the utilization minimum |
| Two gateways for an arrival surge (`29af4cf`) | **Weaker.** The one-gateway run is required again, and it fails |
| The warm-up grows with the user count (`1b77ef5`) | **Weaker** for the start. `cold-start.toml` restores it. It passes in virtual time, and on real sockets at `e8dbb53` |
| Two transport tests run more steps (`266f682`) | As strict |
| `TestDefaultAdmissionLimit` expects 1,024 attachments (`483be7e`) | The right value, but **weaker** by coincidence. A second rate restores it (`c961e83`) |
| The flooding classes of two hostile-user scenarios are `exclusive` (`89148be`) | As strict for other users; the old versions were wrong. Narrower for the flooding users' own flows |

## Small requests in `herding.toml`

No limit, window, event or seed changed. The class is appended, so the other classes keep their schedules. It adds 6% to the offered bytes and many active users per relay.
Both versions at `4a407a9`, scale 0.3:

| Version | Collapsed (at most 1%) | Utilization (at least 40%) | Goodput after the loss (at least 90%) |
|---|---|---|---|
| Old | 0 | 75% | 94.6% |
| New | 0 | 83% | 89.9%, failed |

More load makes the utilization minimum easier, but the old version meets it too, so the change hides no failure. The old version did not fail with naive
weights (`relay-window.md`), so it was a wrong test.

## Two gateways for an arrival surge

The scenario format lets the command choose the gateway count, and with two the relays are the bottleneck, which the overload target is about. But the change
followed a failure, halved each gateway's load, and removed the only fleet run that reaches a gateway's flow limit. That failure is real:

| `overload.toml` | Goodput / capacity (75%) | Starved users (5%) | Failed afterwards (0.1%) |
|---|---|---|---|
| One gateway, real sockets, scale 1, before `29af4cf` | 73.1% | 6.3% | 4.1% |
| One gateway with 5,662 flows (0.3 times 18,872), `4a407a9`, scale 0.3 | 74.7% | 9.2% | 5.3% |
| Two such gateways | 76.3% | 2.8% | 0.02% |

At the flow limit a gateway refuses whoever comes next, and lingering flows keep the table full after the surge. The five promises hold in all three runs.
A per-user limit of a sixteenth of the free flows fixed goodput and starvation at scale 0.32, but not the later failures (5.9%). It also refused 12.7% of
honest users' page requests in `hostile-users-held-flows.toml`, so we dropped it.
`docs/scenarios.md` now lists the run with `--gateways 1` beside the default one, with the same criteria. It is an open failure. The flow limit of `simulate`
is 200,000, so the simulated rows changed that default in `gateway/gateway.go`.

## The warm-up

Senders start during its second half. At scale 1 that is now 3.75 s instead of 2 s, and at scale 40 it is 30 s, so a cell gets 1,000 or 125 handshakes a second
instead of 1,875. Senders also have more time to verify relays and exclude blackholes before any data. The measurement windows, faults and limits are unchanged, and the
steady state is what they describe. But every run used to include a start storm followed at once by traffic. `cell-reconnect.toml` does not replace that, because its senders keep their candidates.

`cold-start.toml` erases all senders and restarts them in one instant under traffic, whatever the warm-up. It has the promises and the failure, broken flow and goodput
limits of `peak.toml`, from 30 s after the start as there. At `0c2082c` and scale 1 it passes: no broken flow, 0.00% failed requests, and a longest stall of 2.9 s.
Virtual time charges no CPU time for handshakes, which was the reason for the change. Our one run on real sockets (`021f45b`, scale 1) had four cores where
about six are needed, and was invalid: 99.8% CPU and a link lag of 0.59 s. It never recovered: goodput was 5.5% of the offered load, 53% of flows broke, one stalled for 14.8 s
and one eviction took 17.7 s. Only a run with enough cores can tell whether the product or the starved harness caused that.

## Steps in two transport tests

`TestSteadyTransferDoesNotAllocate` went from 400 to 1,000 steps before it measures, and `TestImpossibleClaimsEndTheSession` from 200 to 700. No assertion changed.
Both had failed for lack of traffic, not on the property that they test, and neither can pass without traffic.

| Packets | At `2f918d7`, old steps | Before `266f682`, old steps | At `266f682`, new steps |
|---|---|---|---|
| Before allocations are counted | 112,489 | 525 | 63,701 |
| While they are counted | 11,108 | 40 | 11,113 |
| Before the impossible claim | 6,664 | 187, none skipped | 7,323 |

The allocation test now allows fewer packets of warm-up and measures as many. The session must still end one step after the claim. A copy of each datagram in
`transport/packet.go` fails the first test (529 allocations a step), and removing the check of `skippedNumber` fails the second.
The old counts also bounded the start of a transfer, by accident: on a lossless 1 ms path, the first 6,664 packets took 200 ms and now take nearly 700.

## The default admission limit

The default doubled to 64 plus 96 per Mbit/s, and the documents changed with it, so 1,024 is right for the test's 10 Mbit/s. The test still bounds the limit from both sides:
bases of 63 and 65 fail it, and so do the old constants.

But 1,024 is also the limit of a relay without a rate. With the rate's case removed from `computeSenderLimit`, all tests of `internal/relay` and `volunteer` passed.
The old expectation of 512 excluded that defect. The test now also expects 256 at 2 Mbit/s, which fails with that edit. The reviewer added this case and left the other as it was.

## `exclusive` in the hostile-user scenarios

The scenarios claim that a flood does not harm other users. A gateway cannot tell a flooding user's probe from that user's flood, and must refuse some of both, so counting those probes
made the defense fail the test. No limit, window or seed changed. Runs at `8ef0ecc`, scale 0.3, where `hostile/none.toml` has a probe p99 of 0.887 s:

| Scenario | Version | Flood requests | Probes | Failed probes | Probe p99 (s) | Broken flows | Longest stall (s) |
|---|---|---|---|---|---|---|---|
| Held flows | Old | 71,894 | 1,326 | 0.23% | 0.914 | 0 | 2.3 |
| | New | 71,894 | 1,323 | 0 | 0.861 | 0 | 2.3 |
| | New, no per-user flow or open limit, 60,000 flows per gateway | | | 70.5% | Infinite | 0 | 1.8 |
| Short requests | Old | 36,043 | 1,326 | 0.38% | 0.951 | 0 | 3.7 |
| | New | 36,043 | 1,321 | 0 | 0.896 | 0 | 3.5 |
| | New, no rate condition in `AdmitFlow` | | | | 1.094 | 14,839 | 9.4 |

The two runs with a defense removed are at `1771867`. The flood is unchanged, the 3 and 5 removed probes equal the old failure counts, and both scenarios still fail without their defense.

- `exclusive` removes the flooding users from every other class, not only from `probe`. So the promise criteria no longer cover a bulk or idle flow that shares a session with
  these floods. The old versions kept all five promises here, so the change hides no violation. Excluding those users from the probe class alone would keep that coverage.
- At scale 0.3 the new short-request scenario misses its p99 limit, with 1.197 times the ideal against 1.19. That limit was derived at scale 1, which we did not run.

## Changes reviewed by someone other than their author

| Change | Verdict |
|---|---|
| The audit's client keeps `SO_LINGER` at 0 | As strict. A killed client's FIN was a real EOF that Lirra had to forward; the truncation rule is unchanged |
| A second rate in `TestDefaultAdmissionLimit` | Stricter: it only adds a case |
| The origin proxy's drain time replaces the 1 s tolerance | Stricter. What remains is the poll interval of 1 ms and, between machines, the least one-way delay |

## Changes from `8ef0ecc` to `95c57a7`

| Change | Verdict |
|---|---|
| `TestDownloadCrossesAnEpochWithoutLoss` counts received packets (`086af61`) | **Weaker**, see below |
| `TestSpareCellsPostponeRefusals` sets `canShed` instead of the spare cells | Same limits, but **narrower**: all tests of `internal/gateway` pass if `loadShedder.canShed` always returns false |
| `TestUsersMoveOnlyToCellsWithSpareCapacity` and `TestVerificationDetectsWrongBytes` moved | As strict: every input and assertion remains |
| `owner_test.go` has four seeds and a goodput minimum | Stricter. Seed 0 and the 60 ms remain. It skips odd seeds, but 1, 3, 5 and 7 pass too, with medians up to 53 ms |
| `degraded_test.go` and `impairment_test.go` apply one-way partitions | As strict. Only the new tests set a partition, and the check draws no random number. The thresholds and seeds are the same, but `6ed4875` changed every tag, so the eight regression seeds may no longer reach their defects |
| `systemtest/shedding_test.go` lost its two tests of a retried open (`d96d9e6`) | Right: the retry is gone. The replacement requires the refusal within 100 ms, and that the refused open reaches no origin |
| The origin proxy's fixtures have a clock, failed dials and drain reports | Stricter: six more cases, and the old ones keep their expectations. The fixture's drain time is ideal; two new tests cover the real one |
| A failed dial of the origin proxy no longer invalidates a run | As strict. The dial is retried with its reports, and one that is incomplete at the end still invalidates the run |
| `TestCancellationStopsTheRun` | Stricter: the same error, and an output that is marked invalid |
| `simulate` checks delivered counts at once | Stricter |
| The fleet's batched link counters, timer queue and flat maps | No rule or limit changed. The last batch is flushed before the evaluation |
| The audit's "own gateway" case restarts later | Stricter: the old input now violates `reset`. The new exemptions apply only to new actions |
| New keys and signatures in the forger, padding flood, handshake, session and offer fixtures | As strict. The flood must still get 10 MB accepted |

### The epoch test

The test failed on a real, small defect, and the test was changed instead of the product. At `95c57a7` the gateway still declares 9 of 295,225 packets lost on a
lossless path, and resends 10,440 bytes. That happens near packet 129,000, with all six ranges of the acknowledgment in use. The epoch ends at 262,144, so the keys are not the cause.

The new assertion no longer covers acknowledgments. If the receiver omits the first 50 packets of the new epoch from its ranges, the test passes with 59 lost packets.
Requiring that `LostPackets` does not grow from shortly before the boundary would restore that coverage.

`aaccec7` adds that requirement and a test of `canShed`. Each of the two edits above now fails its test. The 9 spurious losses [were fixed later](key-limits.md#spurious-losses-from-skipped-numbers), and the test again requires none.

## A paused sender's uplink

Seeds 1000054 and 1002070 of `TestDegradedGatewayWithLocalOutages` reported late evictions. A temporary hook recorded when the sender passed each dropped datagram to `Host.Send`:

| Seed | Pause | The late datagrams were sent at | Dropped at, before | Dropped at, now |
|---|---|---|---|---|
| 1000054 | 21.412 to 36.803 s | 21.410 s (3 of 1,228 bytes) | 36.833 to 36.837 s | 21.453 to 21.457 s |
| 1002070 | 22.168 to 39.252 s | 22.166 s (3 of 1,228 bytes) | 39.290 s | 22.209 to 22.214 s |

The link emulator runs on the sender's event loop, so `pauseSender` also stopped the datagrams that were already crossing the link. SIGSTOP does not, and no sender can recall a datagram.

`pauseSender` now lets the uplink drain on its schedule. The eviction check, its limits, the seeds and the drawn faults are unchanged, and no datagram is exempt: those above still count against the allowance.
If they are a relay's first drops, the 15 s now start at the beginning of the pause instead of its end, which is stricter. Inbound datagrams wait for the process as before.
What is lost is that they reached the gateway a whole pause late. `TestRandomFaults` still replays datagrams after up to 20 s, and its paused relays hold them for up to 12 s.

Dating each drop by its send time was rejected, because that would also excuse queueing on the uplink. The new `TestPausedSenderSendsNoDataIntoANewBlackhole` covers the stricter case, and fails without the draining.

## The regression seeds no longer reach their defects

We removed each eviction fix that `TestDegradedGatewayRegressions` was written for, one at a time, with `go test -overlay`. All eight seeds passed every time. They remain, as ordinary seeds.

| Removed rule | Directed test that fails |
|---|---|
| A new path's large probe waits for `refilledAt` | `TestNextPathWaitsForTheAllowanceToRefill` |
| The rate limit in `TakeHandshake` | `TestHandshakesAreLimitedOnlyLongAfterAnUnprovenPacket` |
| Another probe after repeated large losses | `TestRepeatedLargeLossIsRecheckedAfterTheReorderDelay` |
| The probation frame implies a path notice | `TestProbationFrameImpliesAPathNotice` |
| An overdue small packet cancels `isSmallConfirmed` | None in `transport` or `window`. New: `TestOverdueSmallPacketPreventsALargeProbe` |
| The window calls `TakeHandshake` | None there. New: `TestRelaysThatDropHandshakesStayWithinTheAllowance` |
| A handshake is an unproven packet of the next path | None there. The same new test |

## The delivery check without a drain timeout

Three tests described the 1 s that an origin got for a flow of which it had read nothing. Two of them expected bytes that were written after the flow's end to count as delivered.
`TestOnlyBytesInTheOriginsKernelCountAsDelivered` replaces all three and is stricter: at a break and at the end of the run, bytes that reach the accept queue 1 ms before count, and those 1 ms after do not.

## Changes from `5a99718` to `3c08aec`

| Change | Verdict |
|---|---|
| A paused sender's uplink keeps running (`8ecaec6`) | As strict, and the old emulation was wrong |
| The delivery check without a drain timeout (`c2aacba`) | Stricter |
| A flow that is open at `drain_end_s` waits for the origin proxy's reports (`c2aacba`) | The rule is right: bytes that reach the proxy after the end still do not count. Its test was **incomplete**: it passed if the deferred check never ran. Two added cases expect an overcount |
| Workers collect at `GOGC=50` (`a95726f`) | Shows growth better. Resident memory is not comparable with earlier runs |
| Workers trim their shared pool (`96b7696`) | Right: a production sender does so at the same interval, and a leaked buffer is not in the pool |
| The epoch test requires no loss; the payload test has two more offsets | Stricter |
| The checker's verifier and codec moved (`517ecdd`) | As strict. A verifier that accepts everything fails two tests. The audit's filter only moved |
| Fixtures of the overload, shaper, forger, key and notice tests | No input or assertion changed |
| The scaling benchmark has 256 requests per loop instead of 128 (`05c65e2`) | Not a fault test. A comparison needs that count at both commits |

Product mutations, with `go test -overlay`, and the failing seeds of the tests that pause a sender (`TestRandomFaults` and the repeated-outage test excepted):

| Mutation | Uplink paused | Uplink running |
|---|---|---|
| No path is restricted | 147 | 147, and 10 in the new test |
| The peer's path notices are ignored | 2 | 2 |
| A pause counts as a stall | 18 | 18 |
| No data lease, or no budget for small packets | 0 | 0 |

Harness mutations, and whether a test of `workload`, `origin` or `checker` fails:

| Mutation | Before `c2aacba` | After |
|---|---|---|
| No check at a break, or none at the end of the run | Yes | Yes |
| A flow of which the origin read nothing is excused | Yes | Yes |
| The accept queue is not drained | Yes | Yes |
| Late bytes at the proxy count, or deferred checks never finish | Yes | Yes |
| The check does not read untagged connections | No | Yes |
| It does not drain a known connection, which can only cause a false violation | No | No |

`memory_growth_ratio` from 75 to 135 s of `promises.toml`, on real sockets at scale 0.08, one valid run each:

| `GOGC` | No leak | The worker leaks 512 KiB/s |
|---|---|---|
| 200 | 1.145 | 1.140 |
| 50 | 1.016 | 1.167 |

The old setting hid this leak. The new one shows it, but the ratio covers all processes, so a limit of 1.2 would still pass it in so short a window.

## Changes from `1cffdb8` to `5b6d38d`

One was less strict, and has its old bound again. The verdicts come from reading the changes, without mutations.

| Change | Verdict |
|---|---|
| `TestAllRelaysUseUDPOnceItWorks` (`2daa6ad`) | The old test required the defect. Its other assertion, that a used connection outlasts the idle timeout, moved to a new test |
| The polling tests (`0d7b1b2`) | Stricter: polls continue up to a full window, and their number is bounded |
| A ranked event skips gateways that are down (`09d8432`) | As strict: the fault now hits a running gateway |
| `TestLargeLossIsRecheckedAfterTheReorderDelay` (`5696ff6`) | It adds a single loss, but allowed 5 s instead of 1 s for the second probe. A second review found that no other test covers two losses, so the limit is 1 s again |
| The size classes of a path and a flow | The first measures what a gateway now allocates. The second is stricter |
| `TestAttachTimeoutGrowsWithRoundTripTime` (`553c054`) | As strict. It kills the same members and at least one, and the limit is unchanged |
| The offer tests (`cc15a63`, `45f85aa`) | Not fault tests. They follow the threshold, and one left with its mechanism |
| The checker's relay inputs are no longer batched (`c238e09`) | The same counts |

The reviewer changed two fallback tests itself. `TestSilentConnectionIsReplaced` allows 1.5 s instead of 4 s, and `TestSenderRedialsAtLimitedRate` 11 dials instead of 20.
`b7c49d5` deleted the earlier tests of `transport/control_test.go` by mistake, and `25f693d` restored them unchanged.

Fourteen scratch tests with round trips of up to 2 s, loss, pauses and NAT ran 40 seeds each before and after these commits. They found one regression, bisected to `5696ff6`:
at 1.2 s with 3% loss, honest relays were evicted in 9 runs instead of none. `8225f1c` fixes it.

## Changes after `327d0ea`

A model that changed no product code read every changed line of the system tests, end-to-end tests and scenarios, and the list of removed unit tests.
It could not review its own changes, which are marked. No scenario's limit or seed was loosened.

| Change | Verdict |
|---|---|
| An unanswered open may connect once per gateway (`ef6e87d`) | **Weaker**, because the guarantee is: such an open now moves to the standby. The system tests still reject a second connect by one gateway, and any byte on the withdrawn connection |
| The fleet excuses one connection without bytes per moved open (`ef6e87d`) | **Weaker** for the same reason, and it trusts the senders' own counter. A second connection with bytes is still an integrity error |
| The tests of gateway ranking, shedding and returns left with their mechanisms | The placement function has its own. One property is **gone**: that heavily loaded relays move last |
| The tests of per-flow notices, partial acknowledgments and restricted paths (`48e15a7`) | Replaced by tests of the new states. The allowance is now checked as a token bucket, which is stricter. Two recheck tests allow the probe **3 s later**; the system tests' eviction bound is unchanged |
| `TestDegradedGatewayRegressions` is deleted | Right: [its seeds no longer reached their defects](#the-regression-seeds-no-longer-reach-their-defects). The seeds of `TestRandomFaultRegressions` only moved |
| The degraded-gateway tests require progress; the slow failover test is back at 1,500 ms | Stricter |
| A drain may last 21 s instead of 5 s beyond its round trips (`35731a1`) | **Weaker** for the drain's length, in a test that was minutes old. The bound on the user's next flow is unchanged |
| The store applies a manifest that it cannot write; DNS has no global limit; the HTTP proxy keeps framing; bytes before a reset are read | The old tests required the faults. Each has a replacement for the right behavior |
| Own: a delivered count below 4 bytes is not compared (`065661f`) | **Weaker** by up to 3 bytes per flow. The origin cannot attribute part of a tag, and progress rounds now deliver so few bytes |
| Own: each byte of a tag counts as progress at the time it was read | The old check reported false stalls. A new test still requires a stall for a gap of 11 s |
| Own: the fake system of the delivery test claims its bytes at the flow's end | A new case covers the earlier claim, which mid-flow sampling now rejects |

Progress rounds give each flow as little as 1 to 12 bytes. Under overload, `stall_s` therefore no longer shows that flows are usable: read it with goodput and starved users.

## Changes from `02791e0` to `81d8040`

A model that changed no product code read every hunk that removes a line from a test, a scenario or `.ci/run`. It did not read pure additions,
or the edited unit tests between `327d0ea` and `02791e0`, which the previous review also omitted. No regression seed was removed.

| Change | Verdict |
|---|---|
| Both `TestFieldConditions` tests run 20 seeds, although later seeds are known to fail | **Rejected, and still open.** The failing seeds belong in CI |
| The traversal case "accepting input chain" was removed because it failed | Rejected. `6496082` restores it unchanged, with a fix |
| `TestPrivateNames` and `TestQueryOmitsDeniedAddresses` became one test (`62cd5e9`) | **Weaker.** It lacked A records, IPv6 reverse names, `.local` and the public reverse names that must pass. `a1e1c13` restores every case |
| `gateway-failover.toml` lost an advisory limit on lookups (`0835842`) | **Weaker.** The format counts attempts that reach no directory, so `50493cf` restores the limit |
| `TestSaturatedCellAdmitsLightUser` needs 10 requests under saturation instead of all after 35 s | Accepted: every request from 5 s on must succeed, and 100 opens must be refused |
| A flow with early data may count as refused after its open; fast open may report before the origin connects | Accepted: both apply only to those modes |
| `TestDuplicateEndsResendsOfReceivedBytes` and `streak_test.go` are deleted | `progress_report_test.go` has a test of the first one's property, and the second moved |
| New expected values for read windows, the fallback's backlog, a queue after an idle period and the moves of idle users | They follow changed behavior, with bounds as narrow |
| `TestOverflowLowersTheRate` measures half of the fair share first | Accepted, but it no longer covers an overflow at the fair share |
| The relay's traversal test waits for the new probe schedule | Accepted: its assertions are unchanged |
| `stall_s` includes the origin proxy's hop (`0fc4b60`) | Stricter. Each old expected value remains, for the proxy's own figure |

The audit's own change to `stall` is in [the independent check](independent-check.md#a-withheld-eof-is-not-a-stall), and has no second reviewer.

## Changes from `6f7d163` to `16787c8`

A model that wrote none of these changes read every hunk that removes a line from a test or a scenario, without mutations. No test or regression seed was removed, and no system test's limit changed.

| Change | Verdict |
|---|---|
| `TestCommonLossNeedsMoreLostProbes` (`f211b70`) | It follows the new verdict and still requires an exact count. The **product** now waits longer: 10 probes instead of the minimum at 16% shared loss, and 41 instead of 10 at 50%. The system tests' eviction bound is unchanged |
| `TestBlackholeDoesNotRaiseTheSharedLoss` | As strict: 0 after a small confirmation, and an exact value after a large one. It adds a case |
| `TestReadWindowFollowsTheRate` expects `fastReadWindow` at 1 MB/s (`6bbaa9b`) | An exact value instead of a range, but it is the product's constant, so a change of that constant passes |
| The relay's traversal test waits for the new probe schedule (`f46403d`) | Its assertions are unchanged. The end-to-end case "accepting input chain" is back |
| `TestPlannedRepairSymbolsFitTheBudget` (`ee44cae`) | As strict: the reserve left the product, and the budget still pays for exactly 4 symbols |
| `TestStartNamesTheCauseOfAnError` restarts its relay once | As strict |
| `TestDownloadsDoNotOverflowTheGatewayLink` takes seeds above 5; a path's size class is 448 bytes; new regression seeds | Stricter |
| New signatures and field names in the flow log, lease, control, window and relay state tests | No input or assertion changed |

The new grid of rate cases is skipped unless `-grid-max-mbit` is set, so CI does not run it.

The reviewer's own changes need a second reviewer:

| Change | Reason |
|---|---|
| `endings.toml` requires a goodput of 0.999 in three classes and no failed request, instead of 0.95 in total and 1% | [The total measured cancelled uploads](instruments.md#mutation-check) |
| `FuzzSessionOperations` reports a working link while the flows end | In a session without paths, a flow now needs no timer of its own to pass. A directed test covers the one defect found that way |
| The PCP mock, the origin of `TestShutdownReportsUndeliveredBytes`, the benchmark's parallel overload case, and CPU priorities | [Nondeterministic failures](instruments.md#nondeterministic-tests) and run time. No assertion changed |

## After `16787c8`

An independent review found the first change's outage shorter than before, and the second's assertions incomplete.
As it proposed, the link now stays down for a fixed time, 0.5 s, and the unit test checks the quota of every path. `getOverflowLag` has no unit test.

- `TestFlowSurvivesChangeOfNetwork` creates the next router before it deletes the link. On a busy machine that setup had used most of the stall bound. The assertions are unchanged.
- `TestBulkDataAvoidsPathsWhoseFirstPacketArrivesLate` left with [its rule](data-path-ablation.md#one-deletion-was-wrong). `TestBulkDataUsesSlowPathsOnlyWhileFastPathsAreFull` tests the restored one.

## Failure rates, and the changes after `de06272`

A model that wrote none of these changes reviewed them. **With the fixes below, the tests by rate are as strict as the old ones for safety, and stricter for most cases.**
They are weaker for a rise of under about 1%, and for a small rise in a case with under about 100 recorded seeds, which its fixed seeds used to catch by chance.

| Planted fault | Result |
|---|---|
| Beside a known failure: a race, a panic in a goroutine or a cleanup, SIGKILL, exit status 0, `Goexit`, a timeout, a safety violation in a cleanup | Each fails |
| A safety violation in a known bug's case, or in a confirmation block | Each fails |
| Each of the 24 commands of `.ci/run` fails, with stubs and without the stage `tools` | Each fails the run |
| A panic after a child's last seed, beside a known failure | **Passed.** Fixed |
| A new failure on every seed, with a record of two seeds. Five cases have five seeds or fewer | **Passed.** A confirmation now has at least 16 seeds |
| A rise to 25% from 0 of 30 | **Passed.** When the seeds run out, p <= 0.01 now confirms a rise from zero. In a model, that fails at most 0.14% of the neutral trials of a case |
| `sweep record` after known failures fell and others rose | **It raised the line.** It now refuses |
| A seed that calls `t.Skip` | Passes, as before. No case does so |

Two more gaps came from reading. The test cache does not see a scenario file that only child processes read, so CI passes `-count=1`.
An EOF that hides a loss, an unreported loss, repeated early data, a leaked address, a foreign credential's connect, a handshake with an old manifest and a busy loop
were judged by rate, and are now safety violations. The general checks of wrong bytes, truncation, overcounts, second connects and nonce reuse already were.

**Perturbations.** Ten neutral ones passed: extra random draws in four functions, jitter larger by 0.1%, polls 7 µs earlier, probes 13 µs later, other addresses, and two shifted start times.
Each ran `go test` on the 91 cases of the tests that cost at most 40 ms per seed, and both `.ci/run rates` and `sweep check` on six cases, two of them with rates of 36 and 48%. The expensive cases were not perturbed.
Four regressions in 5% of the seeds each failed both commands: a spurious reset, no probes, no replies to polls, and a reused packet number. The third first passed on a case that does not need those replies.

**Weak cases.** [75 of 482 cases](failure-rates-weak-cases.tsv) have a modelled chance of under 90% to detect a rise by 5% in CI on 32 cores, among them all 18 of `fleet/virtual`.
54 have under 200 recorded seeds, and the others too few seeds in CI or a recorded rate that hides the rise.
Only `TestScenariosWithKnownIssues/known-9` existed at `de06272` and has its first record, 0 of 12, from later code. Four more lines were lowered by later code, and none was raised.

| Changed test | Verdict |
|---|---|
| `TestQuarantinedRelaysReturnWhenABatchHasNoOthers` | **It had stopped testing its rule**: without it, 0 of 4 seeds failed, and 4 of 4 at `de06272`. With 13 initial relays, 4 of 4 fail again, and 0 of 60 with the rule |
| `TestConeUsersLeaveScarcePublicRelaysToSymmetricUsers` | Accepted: 4 of 4 seeds fail without the reservation. The rule that ends a reservation had no test, and has one now. It does not cover the reservation in offers |
| `TestAnnouncementMovesTheWaitToTheSender` | Weaker. It observes 4 s again, and fails if the watermark is not recomputed |
| `TestProbeBehindAGrowingQueueIsNotRepeated` | It left with its rule. `TestProbeBehindAQueueIsNotRepeated` fails without either of the two remaining rules |
| The probe-rate and credit tests | Weaker. `TestPollRateIsBoundedWhileTheLinkIsDown` fails if those polls double or need no flow. A session with a flow sends up to 4.35 packets/s then |
| `TestChurnFollowsLoadWithoutMoves` | Restored. Load now moves relays, so the churn starts after that correction. It fails without the arrival weights |
| The two tests that an impaired cell gets no relays | A slow cell now keeps a minimum by design. A new test bounds it after a restart, and fails if needs ignore the weights |
| The tests of headroom, failover, refusals and impairment | They left with their mechanisms, and the weights have their own. Read, without mutations |
| `TestFullRegionSpillsToTheNext` opens a quarter of the flows | Accepted: opens now move, so the old 640 also fill the next region, and 2 of 4 seeds fail. It now requires a spill |
| `TestRedirectCounts` lost "39 cells divide the last one's room" | **Rejected.** Each full cell redirected 492 users in 5 s toward the only open one, where the limit was 61. The case is back with that limit, and the slow cells now divide what the others can take in |
| `TestLossOfTwoBytesAfterATLS13AlertIsReported` is deleted | The loss is still unreported: the bug became a limit |

The reviewer's own changes above have no second reviewer. A tester checked one more by reading: `kill-all-*` and `stop-all-*` now run in a cell of 80 relays, because a window can hold all 32.
Two tests of early replies now wait for the sender's move to its nearest region, because they paused or killed a gateway that it had just left.
`lirra-audit` kills a window in cells of about 27 relays, and needs the same change.

## `TestKnownBugs/burst-drops` understated its bug

With the short attach, its known failures rose from 18% to 85%. The test began to drop at once, while the droppers' paths were still validating, so most of them never carried data.
It now waits 20 ms. `281441b` then fails 263 of 300 seeds, which is the case's new line. Someone other than the attach's author measured that.

## The checker of moved opens guessed the live connection

One seed reported "bytes reached the origin on two connections", but its record shows that the other connection had read no byte. The checker took the sender's current gateway for that of a moved open.
Since a sender returns to its gateway after its own outage, the two can differ. The checker now asks the open itself, and still allows no byte on any other connection.

## After `281441b`

A model that wrote none of these changes reviewed them, except for the signed records, which [had their own review](signed-set.md).
**One instrument hid a regression.** One shortened workload hid a trade-off. The mutation check detects all 11 faults.

**The eviction checkers did not see the masks and the Attach.** They counted a dropped packet at its plain size, but a small probe reaches the relay as 235 bytes, and the sender budgeted 160.
That is 162 bytes/s where 150 are allowed. The checkers now count the mean size on the link, and the sender charges it once the relay has answered the Attach.

| Late evictions in `TestDelayJumpsStayWithinTheEvictionBound` | Of 300 seeds |
|---|---|
| `281441b`, even with every Attach and ReceiptRequest counted | 2 |
| With masks, counted at the plain size | 2 |
| The same, counted at the size on the link | **12** |
| With the charge | 1 |

Charging every probe also gave 1, but slowed the polls behind a link that is down from 2.1 to 1.4 per second with three paths. So a relay that answers nothing can still get 162 bytes/s while an outage lasts.
The burst of 4,096 bytes covers that excess for over five minutes. The virtual checkers still omit signals without a packet, which `lirra-audit` counts.

| Change | Verdict |
|---|---|
| A gateway's reply may reach a forged source | Needed for the short attach, but **too wide**: any forged datagram earned one. Now only an Attach with a packet does. Unbounded forwarding fails 3 of 150 seeds and a unit test. The bound excludes the masks, so by their sizes an answer can be 1.5 to 2 times its request |
| `TestCrashesAmongRandomFaults` stopped attaching sockets early after 8 stalls | The checker was wrong: an open that waits for a session has 19 s. **The workload is back**, and the checker applies that bound in this test. 0 of 600 seeds fail |
| The stall bound and the lease through a restart | **Three planted faults passed** the tests of stalls and evictions in restarts: a resumption that restarts the timer of either direction, and an announcement that renews a lease. Two new tests detect them |
| The tests of the lag, the throttle, the census and the pacing penalty | They left with their mechanisms. **No test checked that a session votes with its credential**; one does again. False votes need 5 credentials in a small cell, where they needed 32, as the threat model says |
| `TestBusyRelaySlowsItsHeartbeatsWhileRepliesAreMissing` lost its configured rate | Both kinds of relay run now |
| `TestOnlyARelaysOwnDelayLowersItsRate` lost the gateway's limit in two rows | Restored, with a row for a large cell. Under severe congestion a single late relay is now excused, by design |
| Two waits in `shedding_test.go` are 10 s longer, and the weight is read after 30 s instead of 15 | Accepted: [the weights were slowed on purpose](stable-weights.md). The assertions are unchanged |
| A drain instead of a restart empties the slow gateway | Accepted: it fails if needs ignore the weights. A gateway that restarts and is still slow now counts as healthy for 30 s |
| `TestKnownBugs/burst-drops` waits 20 ms, and its line rose | Confirmed: `281441b` with the wait fails 166 of 200 seeds, and the new code 175 |
| The users that a relay has served accuse it in the test of scarcity | Accepted: the expected outcomes are unchanged, and witnesses now contradict strangers by design |
| Two more tests may see refusals for overload | Both are new, and limit the gateway on purpose |
| The checker of moved opens asks the open for its gateway | As strict: no other connection may get a byte |
| The fleet counts no overcount after lost proxy reports | Accepted: such a run is invalid, and so fails |
| The router's program may have 9.5 MB instead of 9, and a flow 640 bytes instead of 576 | **Budgets raised for features**, the [TLS server](volunteer-packaging.md#the-limit-rises-to-95-mb) and resumption. Neither is a promise |
| `TestSessionLimitDependsOnHowManyUsersAreQueued` lets its queue grow for 25 s instead of ten minutes | **It hid the price of recognizing long routes**: with ten minutes, queues of 0.9 and 1.5 s get no limit. The page still promised one at any speed, and is corrected. A new test keeps the ten minutes, and requires the limit beyond the longest route |
| `TestUploadAtTheEndOfTheRunAwaitsTheProxysReports` gives the proxy's last report | As strict, with the same expected values. The rule that late bytes count despite lost reports has a new case |
| The benchmarks reopen flows that a gateway refuses for overload | Accepted: only before the measurement, and within the same timeout |
| The directory's benchmark accepts a smaller sample | Weaker, because a view may hold fewer than 64 relays. The sampler's test still checks the exact size |

One unchanged test has a higher rate than its line: `TestRelaysThatDropHandshakesStayWithinTheAllowance/relays=6_restart=false` finds no session within three minutes in 3 of 300 seeds at `281441b`, and in 3 of 700 since.
`de06272` fails 0 of 1,282. In the one seed examined, all six relays had dropped for two minutes, and the sender sent nothing to the recovered one in the next three, which fits a quarantine of 240 s. This is not fixed.

The reviewer's own changes have no second reviewer. Another reviewer checked two later changes:

| Change | Verdict |
|---|---|
| `TestSummaryRecordCarriesEveryField` skips the new field `Health`, which the feed omits on purpose | As strict for every earlier field. `TestFeedIgnoresHealth` fails under two mutations, but lists the fields of `CellHealth` itself, so it would miss a new one |
| Hostile relays count a packet's size on the wire | Stricter, by reading. Swallowed bytes are no longer comparable with earlier runs |

## After `386328f9`

A model that wrote none of these changes read every changed line of a test, checker, scenario and failure rate. No recorded rate rose, and no existing scenario's keys changed.
**Four tests had become weaker**, and are restored. The reviewer's own changes have no second reviewer.

| Change | Verdict |
|---|---|
| The check of nonces allowed each header one more use per restart | **Weaker.** It missed a repeated packet number on a path that was opened after a restart. A repeat now needs a change of keys since the header's last use. With that fault planted, 34 of 60 seeds fail instead of 5, and none of 1,000 reports a reuse without it |
| `TestOnlyIdlePathsAreOutsideTheBusySet` took 48 seeds instead of 12 after a failure | **Weaker**: 51% of the paths are skipped on 12 seeds, 58% on 48 and 61% on 300, and the limit stayed at 50%. It is now 55% on 300 seeds |
| `TestAnnouncedRestartKeepsTheStartOfALease` left with its mechanism | **Its successor covered only the gateway.** `TestRestartKeepsTheSendersUnvalidatedPackets` covers the sender |
| The weight is read after `sustainedDuration + shedDuration` instead of 30 s | The [slower fall](slow-machines.md) is intended, but **the test followed the constants**. It now has 44 s, and requires the fall to have begun at 30 s |
| `TestUsersWhoOpenFlowsLeaveASlowGatewayFirst` starts at the first fall of the weight | As strict: 4 of 4 seeds fail without either of the two rules that move those users |
| The check of amplification counts the masks | Stricter. Unbounded forwarding fails 4 of 150 seeds |
| The mask's test of a claimed size tries every length; the wire test exempts requests from the limit on answers | As strict: a decoder that inflates a request, and an answer of 33 bytes, are detected |
| The test of constant bytes accepts datagrams shorter than a header | As strict: probes are now that short, and all their bytes count |
| The collector's test has rates 2.7 times as high | The same cases for a headroom of 150 instead of 400 ms, which is a [trade-off](datagram-budget.md) and no promise |
| A relay's total budget of probes became a limit on NAT entries; 896 users instead of 1,024 | Stricter in the first 30 s, and about equal afterwards. A larger limit is detected |
| The tests of the restart table use sessions instead of users and keys | Stricter, by reading: another session of the same user gets no flow, and the secret must be erased |
| The test that a relay cannot turn a reset into a restart notice is deleted | The notice has no signature any more. `FuzzOpenNotice` accepts only the authentic bytes |
| `TestCrashesAmongRandomFaults` no longer gives early bytes 19 s | Stricter |
| The drain after a restart expects no flow instead of no session; the restart test stops a keeper | As strict, and stricter. Sessions now continue |
| Two known bugs of partial droppers became six ordinary cases | Stricter: their lines fell from 88% and 71% to at most 0.4%. Two of the six still record one failure |
| `TestTUNStopEndsPendingConnects` has 200 connects and a leak capture | Stricter, by reading |
| The Windows test writes a byte after its link is cut | The test was wrong: without a pending byte, the guarantees allow 63 s. The same reset is required. It no longer shows that a stalled download alone is reset on Windows |
| The restart tests open their long flows before the first restart | As strict: those flows now meet every restart, and the short ones still race with it |
| Six real-time tests run in parallel, and one has a name server | The assertions are unchanged |
| The directory refuses by a boolean instead of a growing share; the test of a surge moved to `placement` | The same phases and limits |
| The benchmarks' test runs `directory-first-start` instead of `directory-new-uncached` | A superset of its requests |
| The fleet waits 120 s instead of 45 for a proxy's reports, and that hop has no keepalive | Only the instrument waits longer. No criterion changes |
| Simulated users spread over the replicas; a symmetric NAT or a user's NAT may grant a mapping | Closer to the product. No scenario grants such a mapping |
| `TestAttachTimeoutGrowsWithRoundTripTime` kills three members in any case instead of one | The test was wrong: some seeds made no attach. As strict, but weak: a fixed interval of 250 ms fails 9 of 60 seeds, and failed 11 before, of which about two made no attach |
| A directory queues a burst for 3 s instead of 0.5 s | Intended. Its tests follow the constants, so they pin neither value |
| The comment of `crisis.toml` asks for directory machines of 8 cores instead of 2 | **The set-up changed after a failed run.** The scenario's keys did not, and [the scale page](../docs/scale.md#a-crisis-across-30-cells) reports both runs |
| 52 further cases have a record | None has a failure. Those with under 100 seeds detect only a large rise |

### A stall that the sweep of the stricter check found

Seed 880373 of `TestCrashesAmongRandomFaults` waited over 10 s for a FIN, which was 1 of 1,000 seeds. A sender withholds the origin's FIN until it learns that its upload has arrived.
The gateway crashed before that report. Its next process answered the resumption, which ended the flow's timer, and crashed again within the 200 ms for which a delivered offset may wait.
We first guessed that the answer ignored a waiting FIN, but the sender already had it. The answer now carries the delivered offset.
`TestStallOfAWithheldFINCountsThroughAResumption` fails 58 of 200 seeds without that, and none with it.

### Constants that rest on few runs

None is tied to a seed, and no experiment switch remains. These were chosen among few values on one or two workloads, and have not been tried on variants:
the 450 packets of a response (`relays-halved`), the excess of 22 ms from which a gateway counts as starved (two recorded runs), and the level of 0.6 from which a user counts as queued.
`discovery.NewPinnedTLSConfig` now has callers only in tests.

## Tests that were removed after `de06272`

A model that wrote none of the changes compared the test functions of `de06272` and `88884f97` by name, and read those removed ones that no section above and no [review of the signed records](signed-set.md#the-replaced-tests) covers.
**Four checks had left although they still apply**, and are restored. None of them found a fault. The restored tests have no second reviewer.

| Removed | Verdict |
|---|---|
| `gateway/offers_test.go` | As strict. `gateway/offer` detects each of nine planted faults: an offer of a known, unreachable or full relay, no credit per relay or per cell, either credit doubled, no debt, and an offer without a wait. The threshold on a session's rate left with its rule, and `TestOffersStopWhileTheUsersLinkLimitsADownload` covers its purpose |
| `transport/flow_table_test.go` | Both tests moved to `flows` with their limits, but onto a stub of the session. **They no longer noticed a closed session that keeps its flows charged to the user.** `TestClosedSessionsReleaseTheirUnadmittedFlows` does. Three more planted faults were already detected |
| `fleet/virtual/shared_links_test.go` | Accepted. It was skipped without a flag, so CI never ran it. `launch-slow-machines.toml` has the same five promise criteria behind shared links, and CI does not run that either |
| `operator/import_test.go`: a backup with a conflicting root chain | **Only format 1 was left.** The test is back for one to three conflicting rotations. The **product** is weaker: a revocation that follows two such rotations used to be signed again, and is now discarded. `pull` reports that, which the test requires |
| The same file: a revocation beside a later manifest of format 1 | **Restored.** Its second half needed the limited history of hashes, which is gone |
| The same file: the other four | The rotation of an outdated backup has two successors. The longest fork, the widened revocation and `changes.json` left with their mechanisms, and [the costs](signed-set.md#costs) list what an operator now repeats |
| `directory/manifests_test.go` lost "a replica accepted a manifest without its policy" | A replica now merges it. **Nothing checked that it keeps its revocations**; `TestUploadWithoutRecordsErasesNoRevocation` does |
| Seven tests of polls and probes in `transport`, and one of the window's attach budget | Renamed, with the same inputs and limits, by reading. A report now also returns on a suspect path, and is repeated on another |
| Three tests of `identity/policy_test.go`, and `TestPostdatedTimesAreBounded` | The successors are `FuzzVerifySnapshot`, `TestPolicyIsThatOfTheUnionInAnyOrder`, `TestPolicyIsNotPublic` and `TestPolicyKeyHasNoPowerOfTheRootKey`, by reading. The encoder of revocation lists and the list of postdated times are gone |
| `transport/lag_test.go` | Two tests moved to `drain_test.go`. Those of false delays, pauses, lasting lag and a minimum rate have successors in `congestion/bottleneck_test.go` and `vote_test.go`, by reading |

`TestUnblockedSenderUsesNoCarrier` tells the invitation's version with `--entry-relays=false`, because relays now also give it version 3. Its assertions remain, and it has one more.

## Changes after `88884f97`

A model that wrote none of them read every changed test, checker and failure rate. No recorded rate rose, and no limit or seed changed.

| Change | Verdict |
|---|---|
| The harness counts a partial tag as progress behind the origin proxy | As strict. A flow stays announced until its reports end, so a prefix with one match belongs to that flow. Progress counts no byte, and each byte of a tag now has its own drain time, so an overcount is judged as for any other byte |
| The same commit: a slow dial no longer makes a run invalid | Accepted. A worker waits for every flow that would otherwise be a stall or an overcount, and reports that violation if the dial comes too late. A dial that is refused after the shutdown is abandoned, so **its bytes are not compared**, and a second connect among such dials is not counted. That was an invalid run before |
| `TestRefusedUsersReachAGatewayWithFreeFlows`: 60 relays per gateway instead of 32 | The limits remain, but **nothing filled the gateways of a network with few relays**. `TestRefusedUsersReachAGatewayThatWasSpare` has the 32 relays again, and fills every serving gateway |
| `TestRestartedGatewayReceivesItsShareOfRelays`: 60 instead of 40 | The limits remain, but **nothing checked the restart among 40**. `TestRestartedGatewayReceivesItsShareOnceRelaysArrive` requires that the gateway stays spare, that no relay is lost, and that it meets the same limits when relays arrive |
| `TestUrgentRoundsWithholdDataOnlyAtAShortRoundTrip` | Removed with its rule. The seeded cases on slow and lossy links keep their rates |
| `TestTimeoutsOfSeveralUsersStopDataUntilLaterDataIsConfirmed` | Renamed, with one more assertion |
| `TestGCPercentFollowsTheTraffic` | Its rates are halved, because the headroom is doubled |
| Four tests of the directory's limits accept any certificate | Accepted. They test the server's limits and not the pinned key |
| Three tests share `closedport`; two share their setup with new tests | The same inputs and assertions |
| `prefetch_test.go` left with the assembly | **Restored**, without the reads past a value and the nil line, which only a prefetch instruction allows. Its checks of nil values and of allocations matter more for ordinary loads. No caller passes `LoadLine` a nil pointer, by reading |
| New cases that are marked as known bugs | [origin-1](bugs/origin-1.md) and [overlap-1](bugs/overlap-1.md). No existing case got a mark |

**The tests of exclusions checked the relay and not its paths**, and so missed one fault. A witness's required packet count was zero unless failure reports had set it,
so every path stayed open behind a long queue, and through an exclusion that a restart had restored. The witnesses and the long queues were separate changes, and each passed its own test.
`TestLongQueueClosesThePathOfEveryUser` and `TestRestoredExclusionClosesNewPaths` failed before the fix.
The rule for long queues was [then removed](sudden-queues.md), with the first of these tests and its own. `TestLongQueueInFrontOfAFewRelaysClosesNoPath` requires the behavior of `88884f97` again.

`TestRestartMakesNoUsedGatewaySpare` checks a suspicion that proved wrong: that a gateway looks unused between its restart and the return of its sessions.
