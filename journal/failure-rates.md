# Seeded tests are judged by failure rates

**Problem.** Discarding one to five random numbers per session changes no rule, yet failed three of five runs of the system tests at `de06272`.
Of 390 cases, 303 had at most four seeds, which miss a regression of 5% four times in five. The next changes all move every trace.
[docs/testing.md](../docs/testing.md#failure-rates) has the resulting rules.

## The test

A recorded rate is itself a sample: a true rate of 1 in 2,000 shows 0 of 1,000 three times in five. "Zero stays zero" cannot be taken literally, or
each such case would fail one CI run in twenty. The test is therefore Fisher's exact test of new seeds against the record.

The model has 75 cases that can flip: 15 with rates from 10 to 95%, and 60 log-uniform from 0.03 to 10%. It draws their records, and runs `Trial.Judge` for both
`go test` and the block of CI, 1,500 times. Detection is for a rise from a recorded 0 to 5%, with 100 first seeds.

| p-value | Neutral change fails, records of 100; 400; 1,000 seeds | Detection, records of 100; 200; 300; 400 seeds |
|---|---|---|
| **0.0001** | 0.3%; 0.7%; 0.4% | 0; 34%; 93%; 99% |
| 0.0003 | 1.2%; 2.2%; 2.0% | 1%; 63%; 97%; 99% |
| 0.001 | 4.1%; 6.2%; 7.5% | 6%; 81%; 99%; 99% |
| 0.003 | 11%; 18%; 16% | 21%; 92%; 99%; 99% |

We guessed that 0.001 would do, because most cases never flip. It would refuse one neutral change in fifteen. A record needs 300 seeds at any of these values,
so the sweep of `de06272` first brought as many cases as possible to 400, and only then the cheap ones to 1,000.

| Option | Judgment |
|---|---|
| Compare CI's block with the recorded outcomes of the same seeds | The outcomes are independent once traces move, so that is the old noise |
| Confirm against the parent commit in CI | Needs the history and twice the CPU time, and lets rates creep up from commit to commit. `sweep check --parent` has it |
| A fixed confirmation of 1,000 seeds | One flipped seed would cost up to 5 CPU hours. Wald's rule ends after 256 seeds, and the record's size bounds expensive cases |
| A `testing.TB` that swallows failures | Changes every test's signature, and a panic would end all cases. Child processes also serve the sweep and a parent's binary |
| One rate per kind of failure | Kinds would be keyed by message text. Two rates remain: the marked bug's, and all others |

## Where it is weaker than before

- A case whose record has few seeds ignores all but a large rise. Four fixed seeds caught a rate of 25% two times in three; a record of 0 of 30 needs 34%.
- A rise from 0 to under 1.2% passes. The 300 seeds of `TestRandomFaults` caught 0.5% three times in four, and also failed neutral changes at that rate.
- A marked case that starts to pass is no error any more. Its line stays high until someone runs `sweep record --run`.

## The baseline

`failure-rates-de06272/` has the counts of every case, the kinds of its failures with their first seeds, and the script that adds seeds.
One seed of every case took 380 CPU seconds, so 1,000 each would take over three hours on 32 cores. The sweep had 21,600 CPU seconds, for 302,000 runs from seed 200,000,000.

| Cases at `de06272` | 1,000 seeds | 300 to 999 | 100 to 299 | 12 to 99 | 2 to 11 |
|---|---|---|---|---|---|
| `systemtest` | 160 | 221 | 27 | 19 | 0 |
| `fleet/virtual` | 0 | 3 | 1 | 5 | 8, all of known bugs |

No seed violated safety. 27 cases failed for a reason that no mark names, most of them on under 1% of their seeds. The tests of `registry`, `transport` and `discovery` have no rates, and still allow no failure on their fixed seeds.

X25519 took 41% of the CPU time in a profile. The sweep replaced it, through a build overlay, with a version that caches its results. That halved the time of small cases and left their logs identical.
The overlay is not kept, because it patches the standard library. The recorded CPU times of small cases are therefore up to half too low.

## Checks

| Check | Result |
|---|---|
| `rates.py planted`: three faults in 5% of the seeds, against records of 0 of 400 | Confirmed after 116, 356 and 612 seeds |
| The same with records of about 45 seeds | **All three passed.** That is why the size of a record matters |
| Corrupt bytes in 5% of the seeds of a case whose known bug fails every seed | Fails at once |
| `rates.py neutral`, `go test` only: 1 and 2 draws at `428b9a3`; 3, 4, 5, 7, 8 and 9 at `c7dcbcc`; 6 and 10 at `a7fef78` | Pass |
| 3 draws at `428b9a3` | **Failed** in a new case that had no record yet, and a rate of 2%. New cases need their record before the next change |
| 6 and 10 draws at `c7dcbcc` | **Failed**, correctly: `629a1f2` had raised `TestBlockedReadersBeyondMemoryLimitBreakNoFlow` from 0 to 4%, which its four default seeds had missed |
| The block of CI at `1fed962`: 43,000 runs, 4,200 CPU seconds with the overlay | Only that rise. It has not run under the neutral changes |

A smaller block found that `8a839d7` had raised `TestBlockedReadersStayWithinMemoryLimitAndDelayNoOtherUser/upload=true` from 0 to 25%. Both rises were then fixed.
The block of CI did not confirm that `TestAddressChangeRestoresEveryAttachment/700ms/upload` went from 1 to 7 of 1,000 seeds in the same commit.

## Pinned seeds

The pinned seeds had already stopped working. We undid eight fixes at `de06272`, one at a time, and ran the 36 pinned seeds of the degraded gateway tests
that had led to them: **only one of the eight made a seed fail**. Each fails a directed test (`tools/mutations/rates.py reverted`), so 39 seeds are gone.

| Fix | Seeds | Directed test |
|---|---|---|
| A pause in an outage counts once | 1081, 2910, 2952, 2989, 5303 | Existing unit test |
| A repair symbol is no tail | 10057, 102658, 105352, 109210 | Existing unit test |
| Packets that precede a path hold its lease | 1542, 2087, 311480, 311942, and six from 5009453 to 5018227 | Existing unit tests, and the new `late_first_drop_test.go`: 49 and 43 of 50 seeds fail without the fixes, and 0 of 200 with them |
| A large probe waits after an excess delay | 9016689 | Existing unit test |
| Late probes are small, and ended paths are charged | Seven from 12000846 to 12019416, and 80003530 | Existing unit tests |
| Late acknowledgments and echoes stop | 70002544, 80010913, 80016742 | Existing unit test |
| A paused blackhole's packets count at their arrival | 80004122, 80004278, 80008236 | Existing system test |
| A throttled cell keeps its relays' rates | 7, 8, 10, 12, 14 of `TestDownloadsDoNotFillSharedQueue` | Existing unit test |

Some of those commits changed several rules, and only the named one was undone. The pinned seeds of open bugs are gone, since the bugs now have rates.

We later traced the other 46 seeds through the history, and deleted them with `regressionSeeds`. The names in the last column are those of `rates.py reverted`.

| Test and seeds | Fix | Now |
|---|---|---|
| Rate drop, nine seeds. Datagrams in overload, four, which were never traced | The eight rules of [known-13](bugs/known-13.md) | Seven had unit tests. `unconfirmed_flight` has a new one |
| Backlogged symmetric user 5, 19. Field conditions 13000913, 13001045 | The first three of [known-15](bugs/known-15.md) | `joining_path` and `slow_probe_gain` had tests. **The system test of `unpaced_window` passed 30 of 30 seeds without its fix**, so it has a new unit test |
| Field conditions 13000278, 40002016 | [known-14](bugs/known-14.md). Polls have replaced its rounds, and kept its rules | `suspect_poll` and `overtaken_path` had tests. `heavy_loss_polls` has a new one |
| Suspend 20, 68, 78. Longer route, three from 31000012 | [known-34](bugs/known-34.md) | `partial_clock_step` and `long_floor` had tests |
| Longer route 7, 84 | Two tolerances for wrong base delays | A new test of `route_share` and `route_spread` |
| Long round trip 310267 | A bound on the spacing of probes, and a renewal of unused attachments after a slow handshake | A new test of `probe_spacing`. The renewal is gone, because a probe now leaves with an Attach |
| Random faults 900, 1001, 9843 | An address change voids the relays' answers in a reconnect | **Its system test passed 120 of 120 runs without the fix**, probably for the same reason. `address_change` has a new unit test, which omits the sender's call |
| Random faults 12453 | One budget per relay, across its paths, as inferred from the commit that pinned it | `relay_budget` had a test |
| Blackholes 9015720. Random faults 9016877 | No cause is recorded. They were pinned with the verdict by shared loss | `shared_loss` had a test |
| Saturated gateway link 13, 51, 115 | A common limit for that link | Removed by `e74911b9`. The [gateway's rate](gateway-rate.md) has its own tests |
| Slow link's failover 7100594 | None in the product: the test's round trip was [too long for the bound](gateway-faults.md) | Nothing to undo |
| Buffered outage 7000027. Hostile user 7000050. Busiest relay 3009891. Sparse loss 7000181 | None. They began to pass after other changes | Nothing to undo |
| Degraded gateway 1142, 1369, 179, 180 | Neither a commit nor the journal names a cause | Nothing to undo |

The two system tests in bold still check an outcome, but other rules now produce it too. Their rules may be redundant, which we did not measure in a fleet.
