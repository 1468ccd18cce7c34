# ci-5: the second search for intermittent failures

The method is that of [known-33](known-33.md): whole packages beside load, and single tests whose processes are all stopped at random instants.
The first failure was a bug in the product, [ci-4](ci-4.md).

| Test | Cause | Change |
|---|---|---|
| `TestWindowsVolunteerAndUser` | It cut the user's link during a download and expected a reset within 60 s. If the last message was complete, the sender knows of no pending byte and keeps the flow for 63 s, as documented | The application writes a byte after the cut |
| `TestPreviousProgramRestartsWithItsOwnConfiguration`, and by inspection the other tests of restarts | The upgrade could precede the opens, so no flow was there to resume. 1 of 49 runs | `addUser` returns once its long flows are open |

Stopping all processes together keeps their order. The second failure needed another mode, which stops a random 30% of a test's processes for up to 0.3 s, several times a second.

## Coverage

| Method | Runs of single tests | Failures |
|---|---|---|
| `e2e`, all processes stopped for up to 1.2 s | Over 730 | The fleet page, once |
| `e2e`, random subsets stopped | Over 1,000 | The restart above, the fleet page once, and one artifact: `nsenter` stops itself when its child is stopped |
| Other packages in real time, stopped in either mode | Over 5,800 | None |
| The same as whole packages: plain, with the race detector and portable | Over 3,300 | None |

Each fuzz target ran 60,000 inputs, which is 20 times CI's count, except two that ended after 400 s with 23,000 and 43,000. The property tests ran 3,000 cases each. None failed.

On two cores that other jobs also used, `go test ./...` took 38 minutes and 40 CPU minutes at `386328f9`, and failed only with ci-4. Its slowest packages were `e2e` with 20 minutes, `fleet/virtual` with 18 and `systemtest` with 16.
Six tests of `e2e` ran alone for 200 s, and now run beside the others.

## Remaining exposure

- `TestFleetPageDiagnosesADownloadAndARelayOutage` needs 3.5 of the relays' 4 Mbit/s for 5 s within a minute. It failed only with injected pauses throughout that minute.
- The tests of `lirra-fleet` on real sockets need a quarter of the offered goodput. They failed in 4 of 7 runs at a load average of 100 to 180, where the worker got a twentieth of the time for which it was runnable. On five cores at a load average of 70 they passed 6 of 6 runs, with at least half of the offered goodput. `priority.Raise` has no effect against other sessions on a kernel with autogroups.

**Failed attempt.** A lower priority for the simulations in the tests of `lirra-fleet` did not help the real runs beside them: the worst goodput was 4.2 to 5.1 Mbit/s with it, and 4.2 to 5.9 without.

## An upgrade that started too slowly

`TestGatewayAsTheFirstProcessOfANamespace` failed once at `8b5aa65`, while other jobs held the load average near 100 on 32 cores. The serving process needed 2.3 s after the crash, and over the 4 s of `upgradeStartTimeout` in the upgrade, which was then refused.
Both delays lay between the warning about the descriptor limit and the report of the start, where the process creates its loops and binds its ports. The cause is not known. On the idle machine the test passed three times of three.
