# Changes that are not merged

The diffs are in [prototypes](prototypes/).

| Diff | Gain | Why it is not merged |
|---|---|---|
| `short-heartbeats` | A quiet relay sends 193 bytes/s instead of 211 | Seed 4 of `TestRateDropBehindDeepQueuesBreaksNoFlow` fails with it. About 3 in 100 seeds of that test fail without it |
| `refill-by-load` | [Donor cells keep the relays that their flows need](scenario-regressions.md#later-changes) after a region returns | It has not run the test suite or `half-gateways-killed` |
| `bursty-loss` | [Loss in bursts, and shallow queues](loss-and-fades.md) | Seed 13 of `TestFieldConditionsBreakNoFlow` fails with it |
| `long-bulk-bursts` | [4.3% more goodput per core](gateway-cpu.md#a-third-search-by-counting) | Similar variants raised the failed requests of `load-80` from 1.1 to 1.8% |
