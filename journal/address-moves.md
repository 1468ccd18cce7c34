# A move to another link while the first stays up

## Problem

When a phone's default route moves from cellular to Wi-Fi, its datagrams leave from a new address, and the old one still receives. Relays behind NATs drop the datagrams, and need an introduction with the new address.
The sender took its address from the plurality of eight observers. Only public relays could report the new one, so the others' old reports won, and goodput stayed at 2.8 of 11.1 Mbit/s.

## Options

| Option | Verdict |
|---|---|
| Ask a directory | A blocked user has none |
| Forget all observations when a relay reports a move | One relay could then set the address until the next answer |
| **Keep only two earlier observations, or one if the window has one public relay** | Two relays establish the new address. A liar is outvoted by the renewals that its report starts |

## Results

Real processes in network namespaces, with relays of 1 Mbit/s. Mbit/s in each second after the move, one run per row:

| Relays, of which public | Before | 1 s | 2 s | 3 s | 4 s |
|---|---|---|---|---|---|
| 12, 1 | 11.1 | 0.8 | 6.4 | 11.2 | 10.8 |
| 12, 2 | 11.0 | 1.2 | 6.4 | 10.8 | 11.2 |
| 12, 3 | 11.0 | 1.6 | 8.0 | 11.2 | 10.8 |
| 12, 3 | 11.0 | 10.0 | 11.2 | 10.8 | 11.2 |
| 80, 20 | 54.1 | 6.4 | 13.6 | 33.2 | 55.2 |

`TestGoodputReturnsAfterAMoveToAnotherLink` has the same move in virtual time, with 1 to 6 public relays of 12.
