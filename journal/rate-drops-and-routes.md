# Rate drops and longer routes

The prototype below was merged as `85ad561`. [A later change](loss-and-fades.md) replaced its third rule.

## Causes

| Symptom | Cause, from packet traces |
|---|---|
| A twentyfold rate drop resets flows | Acknowledgments wait in the other direction's queue, so the common delay is seconds old. Yield then enters Compete with the old capacity, and the in-flight limit follows the growing delay. One session paced at 4.8 Mbit/s, with a limit of 4 MB, on a link of 0.26 Mbit/s |
| Resets at 64 kbit/s behind a queue of three packets | An overflow lowers the initial 3 or 12 Mbit/s only in proportion to the loss. The rate stays 5 to 100 times too high for seconds, and displaces control packets and progress rounds |
| Timeouts at a round trip of 3 s (seeds 3331, 3795) | The access link's limit is not reached. Without pooled state the relays have no rate, and the paths hold about 0.5 MB in flight. Why their windows stay small is unknown |

A longer route to a relay or the gateway lowers the relays' rates, because the delay of heartbeats counts as the owner's queue until the base delay expires after 30 to 60 s.

## The prototype

1. If packets arrive with three times the spacing at which they left, for more than one interval, the link has slowed. TCP's slow start causes at most twice the spacing. The session forgets the capacity and yields.
2. It also yields above a round trip of 3.6 s, halves the in-flight limit while the newest round trip is three times the expected one, and ignores the burst rate of a nearly empty sample.
3. A loss above 40% at under 200 kbit/s lowers the rate to the measured one.
4. `RouteDelay` takes a heartbeat delay for a longer route if its minimum is constant for the first four intervals of 0.6 s. The relay's rate then restarts its fast increase.

It includes `TestRateDropBehindDeepQueuesBreaksNoFlow` and the measurement `TestRateGrid`. It adds rules and deletes none; the planned ablation did not run.

| Measurement | `3eadf41` | Prototype |
|---|---|---|
| Simulated rate drops with a reset | 71 of 100 | 25 of 100 with 1 and a first form of 3; 1 of 150 with all (seed 58, not diagnosed) |
| Real rate drop from 6 and 4 Mbit/s, queues of 400 ms | 3 of 3 runs reset flows | 0 of 3; stalls up to 5.1 s |
| `TestFieldConditionsBreakNoFlow`, seeds 2000 to 3999 | 17 fail | 10 fail; 9 to 14 with other forms of 3, so the gain is uncertain |
| 150 ms more at the gateway; at all relays (real, one run each) | 0.16; 0.16 times TCP | 0.98; 0.97 |
| `download-beside-tcp` | 0.72, 0.74 | 0.70 to 0.84 (four runs) |
| The same at 2 Mbit/s with a queue of 2 s | Not repeated | 0.57, 0.74 |
| Relays that delay 10% of the packets by 30 ms (one run) | 0.64 | 0.63 |
| Beside BBR at 8 Mbit/s and 200 ms (one run) | 3.5 Mbit/s | 3.2 |
| A relay's owner with a queue of 60 ms (one run) | 1.7 of 4 Mbit/s | 2.9 |

The simulated seeds also served for development, so they are no independent check.

## The grid on `3eadf41`

40 random links per row in virtual time: 0.25 to 50 Mbit/s, round trips of 10 ms to 1.2 s, queues of 20 ms to 2 s. Ratios are relative to the emulator's CUBIC on a copy of the link.

| Case | Worst | 10th percentile | Median |
|---|---|---|---|
| Alone | 0.90 | 0.97 | 0.98 |
| Delay that a transfer adds to the p95 of an echo | 434 ms | 147 ms | 62 ms |
| Share beside TCP | 0.75 | 1.01 | 1.27 |
| What TCP keeps | 0.12 | 0.27 | 0.74 |
| Tenfold changes of the rate | 0.35 | 0.71 | 0.91 |
| Longer route of the user | 0.75 | 0.93 | 0.98 |
| Longer route of all relays | 0.02 | 0.04 | 0.84 |
| The same with `RouteDelay`, 30 links | 0.87 | 0.93 | 0.98 |
| Reordering relays | 0.34 | 0.85 | 0.95 |
| Relays that pause | 0.78 | 0.81 | 0.89 |
| A gateway that is paused for a quarter of the time | 0.78 | 0.82 | 0.90 |

The six links on which TCP keeps least have a queue of under a third of the round trip.

## Wrong guesses

- Extrapolating the queue's growth up to a measurement's pause raised TCP's median in the grid from 0.74 to 0.85, together with change 2. Beside the kernel's CUBIC the share fell to 0.49 in 2 of 5 runs, and rate drops did not need it. The grid's CUBIC is weaker than the kernel's.
- Change 1 without a comparison with the peak rate slowed requests beside TCP on slow links: the worst took 2.3 instead of 1.4 times the reference, and 1.5 with the comparison.
- Hiding a longer route from the cell's common delay failed `TestCellCongestionExcusesOnlyForwardingRelays`. The prototype passes the whole delay on, and passes that test.

## The gateway's link

`TestDownloadsDoNotOverflowTheGatewayLink` has no margin. With the prototype, 18 seeds lose 1.0 to 3.0% against the limit of 3%, and an earlier version of it failed seed 2 at just over 3.0%.
We suspected the trial's threshold of 4.5%, wrongly. The limit grew fastest just above the link's rate and was 15% too high before the queue overflowed, and the median loss was about half of the mean, so the decrease was too small.

| Change | Loss |
|---|---|
| Growth in proportion to the distance from the last overflow's rate | 0.0 to 2.5% (18 seeds) |
| Slower growth above that rate | 0.6 to 3.1% (18 seeds) |
| In addition, a decrease by twice the median loss and 15% | 0.1 to 2.0% (24 seeds) |
