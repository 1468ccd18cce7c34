# Heavy loss, fades and short queues on the user's link

Real-process figures are from `../shared/linkstress` at a load average of 100 to 200 on 32 cores, and are single runs unless a count is given. The grid is `TestRateGrid` with 40 links, and also served for tuning.

## Merged changes

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| Resets at 64 to 192 kbit/s | The overflow was detected in a later sample than its burst, and the `BurstRate` of small packets showed Mbit/s | The bound uses the large packets of the whole round, with a margin that falls to 1 at a loss of a half | 10 of 800 runs with forced slow links | 6 of 800; 8 of 2,000 on a slightly later base. The gain is uncertain |
| Fades of 300 ms every 3 s | Every path needs probes after a fade, and the budget of 1.5 per second ran out | 16 confirmed packets earn one probe | 0.63 times CUBIC | 1.02 and 1.03, together with the next change. Alone, in simulation: worst of 12 from 0.50 to 0.72 of the link |
| Random loss of 3% in bursts of 5 | Each burst counted as an overflow | Loss without a full queue must repeat in the next round | 4.1 of 10 Mbit/s; grid worst 0.36 | 4.3 to 6.6; 0.73 |
| A queue of 40 ms beside TCP at a round trip of 150 ms | A pause that emptied a queue of 10 ms showed no other traffic, and the capacity halved repeatedly | Such a queue changes no estimate | 0.55 to 0.76 (three runs) | 0.83, 1.07 |
| A longer route is not recognized | One path's base delay was 25 ms off, which looked like a small share | More tolerance in `isPropagationDelay` | 6 of 200 seeds of `TestTransferSurvivesALongerRoute` | 2 of 200 |

In seven of the eight remaining failures on slow links, the link was nearly idle and the paths carried little but probes, because they were suspect or their leases were old.

## Not merged: `prototypes/bursty-loss.diff`

The estimate of random loss accepts only lower samples outside a reduction, so it falls to 0.2% under bursty loss of 3%. The diff averages the rounds without a queue, and cuts 30% after repeated overflows.
Bursty loss then leaves 7.2 to 7.6 of 10 Mbit/s (three runs). TCP keeps 0.60 to 0.72 of its share in a queue of 25 ms (three runs; 0.45 to 0.64 without it), and 0.35 instead of 0.19 at the grid's 10th percentile. The worst goodput alone falls from 0.94 to 0.83.
Its one run of the suite failed seed 13 of `TestFieldConditionsBreakNoFlow`. That seed passes with the later liveness changes, but the suite was not repeated.

The p99 of field.toml at scale 0.2, with the diff and the merged changes to `congestion` against neither: 2.14 against 2.01 s on the default seed, equal on seeds 11 and 12, and 1.68 against 1.63 s on seed 13.
With the merged changes alone the default seed had 2.05 s, against 1.92 s on an earlier base. Limiting the bound for heavy loss did not remove the difference; the cause is unknown. The p99 of peak.toml was 0.80 against 0.82 s.

## Wrong guesses

- Learning random loss whenever the queue is under half of its known depth: a queue of 25 ms learned its own overflows, and TCP kept 0.07 and 0.34.
- Fewer reductions for overflows in Compete: a download beside BBR gained up to a half, but TCP's first quartile in the grid fell from 0.60 to about 0.4. The audit's `overload` phase had 18 and 26 unfinished flows, against 18 and 31.
- Hiding shared loss from the paths' windows: 46 and 59 unfinished flows in that phase, on a busier machine.
- Fewer copies on slow links, a start rate or an in-flight limit that falls with the round trip, and slow start after a timeout changed nothing beyond the noise.

## Partial headers in linkstress

`slow-uplink` twice reported overcounted bytes or a corrupted flow (60 bytes in the run that was kept), and once a stall of 10.5 s without a reset at a round trip of 1.2 s.
The origin counts its 8-byte header only when it is complete, and progress rounds deliver 2 to 12 bytes at a time. We infer that the reports are partial headers; no packet trace confirms it.
