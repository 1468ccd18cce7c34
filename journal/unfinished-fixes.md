# Unfinished fixes

Commit `e7d60b2` has these patches in `pending/`. None is applied, and no tester has tried one. Most include their journal entries.

| Directory | Bugs | State |
|---|---|---|
| `liveness` | trace-1, trace-3, trace-6, ledger-6, known-9, parts of known-17, 19 and 20 | With all of them, seed 7 of `TestHeavyLossAtALongRoundTripBreaksNoFlow` fails. Of 1,000 new seeds, 19 fail before and 15 after |
| `rates` | known-14, known-15 | On the 2,000 seeds that it was tuned on, resets fell from 37 to 8 |
| `overload` | known-11, the margin of `TestDownloadsDoNotFillSharedQueue` | 20 of 20 seeds pass, without a wider search |
| `eviction` | guards-4 | Unverified |
| `opens` | sweep-1 to 3, trace-2, trace-5 | Incomplete |
| `scripts` | trace-1 to 6 | The causes and scripts of the tester of clients' records |

sweep-1 to 3 are seeds 80005853, 80010283 and 80006526 of `TestRandomFaultsWithEarlyDataAndLittleMemory` at `e5d38c9`.
audit-1 showed once in the phase `recovery` of `lirra-audit run --slow-links`: eight idle flows were reset 8 s into an outage that followed another by 16 s.
