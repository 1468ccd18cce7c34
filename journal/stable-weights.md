# A delay moves users only once it has lasted

## Problem

The [launch run of `281441b`](launch-run-281441b.md) was worse than the one before the weights. A weight fell within seconds at 5 ms above the median, and recovered in three minutes.
On real machines that is a ratchet: a tenth of the weights were under 0.1 after 30 s, and after a kill all of them sank. Sessions grew from 150,000 to 274,000, and each move added load and so delay.

The model had misled us. Its slow gateways are slow for ever, and the others never. Real slowness is an **episode** of 10 to 40 s that visits one machine after another. Three gateways, one value in ms per 4 s:

```text
1 1 1 1 1 1 2 2 5 7 27 58 60 60 37 24 15  8  5  3  2  1  1
1 1 1 1 1 3 29 49 43 40 30 18 18 16 19 12 9  6  3  2  2  1
1 1 9 18 20 11 6  4  2  2  1  1  1  1  1  1  1  1  1  1  1   (the healthy run: its weight was still 0.43 a minute later)
```

## Options

We replayed the recorded delays of 114 gateways and 360 s through each estimator. "Cells moved" is the sum of all falls of a weight. The first 110 s precede the kill; the later delays include the old estimator's feedback.
"Avoided" is the share of all excess delay, summed over time, that came after the gateway's weight had fallen.

| Excess above | It must last | Time counts double at | Cells moved: first 110 s; all | Most at once | Avoided | Healthy run |
|---|---|---|---|---|---|---|
| Median + 5 ms, the old continuous weight | | | 54; 196 | All | | 1 of 6 |
| 2 medians + 8 ms | 15 s | | 21; 56 | 29 | 34% | 1 |
| 3 medians + 8 ms | 15 s | | 17; 48 | 24 | 34% | 1 |
| The same | 20 s | 60 ms | 15; 42 | 22 | 34% | 0 |
| **The same (chosen)** | 30 s | 60 ms | 8; 23 | 12 | 18% | 0 |
| The same | 30 s | | 7; 15 | 8 | 8% | 0 |
| The same | 60 s | | 0; 0 | 0 | 0% | 0 |
| 3 medians + 20 ms | 15 s | | 8; 18 | 9 | 29% | 0 |

**No setting avoids more than about a third of the delay**, because an episode is mostly over when it has been recognized. So the weight is only for machines that stay slow, and errs toward doing nothing.
The last row looks best here, but never reacts to the model's gateway that is paused 40% of the time: its delay is 15 ms, and it doubles the fleet's p99.

With the limit of an eighth of the gateways and the doubling hold time, the product's estimator moves 20.8 cells, and at most 10 at once. `TestRecordedDelaysMoveFewUsers` repeats that replay.
The replay is open loop: it cannot show the load that fewer moves save.

The price is 25 s more at a gateway that does stay slow. The target that it serves 5% of its share 30 s after the onset is given up.

## A run on 29 gateways

A run at a quarter of the launch size did not collapse: about 1.2% of the requests failed instead of 28%, sessions grew by 18%, and steady lookups were 390 per second at launch size.

It showed a wrong guess. The limit was three gateways, and those that only waited for their hold time filled it. Two gateways with delays of 60 to 100 ms waited 30 to 50 s for their turn.
The limit now grows with the excess, up to a quarter. That does not change the replay above.

The starved gateways used under 55% of their relays throughout, so the relays that they gave away did not limit them. Healthy cells had 264 to 560 relays but only 360 to 540 Mbit/s: most of the spread offsets the fast relays.
One lossy gateway still drew 135 relays in 10 s at a utilization of 32 to 50%, because the mean load lagged. Using the current load if it is lower was no gain in `small-cells.toml` (0.45% failed against 0.32% on one seed), and was dropped.

## Relays

The largest cells of that run had 585 to 800 relays at a utilization of 28 to 46%, beside a median of 60 to 80%. Their backlog came from the users' machines, and doubled their need.
A backlog now counts only as far as the cell's relays are busy. `launch-slow-machines.toml` had shown the same, with 380 relays that carried 123 of 382 Mbit/s.

The relays of a slow cell counted as at least average. A cell at its minimum number may still give away fast relays, so it lost them all while its supply seemed unchanged: one fell from 162 to 26 Mbit/s with a growing backlog.
Its measured capacity now counts, as in any loaded cell.
