# Falling back to TCP where UDP is impaired but not silent

Figures are from real processes in network namespaces, on one shared, heavily loaded machine.

## Small path MTU

With an MTU of 1,200, small packets passed, so the fallback never started: no flow completed and 17 of 18 relays were flagged. Padding every attach would cost an idle user
about 100 B/s (computed), so only attaches before the first full-size datagram are padded. Four such users then completed 582 to 603 flows each, with no eviction or exclusion.

For an MTU that falls during a session:

| Trigger of a new test | Downloads that survived |
|---|---|
| More than three evictions in a short time | 0 of 3 |
| The first eviction of a relay that still forwarded | 1 of 5: the other relays are evicted at the same moment |
| Receipts, requested while only small packets arrive | 8 of 8 |

## Policed UDP

A policer and a slow link with a short queue both show loss at a constant rate, so only a trial tells them apart. A train of test packets would cost seconds on the slowest links. The trial
therefore moves the real traffic, and only after lasting loss, which the sender measures against the relays' receipts.

Downloads of 10 MB under a limit of 16 KiB/s, which would take over 10 minutes:

| Sampling | Time |
|---|---|
| Two receipts per second, no confirmation | Passed 2 of 2, but every short outage would start a trial |
| Three per second, confirmed by fresh samples | 11 to 23 s, and 3 of 24 runs never switched: the loss had evicted the public relays first |
| Four per second, and all relays after loss | 8.9 to 16.8 s in 8 of 8 |

The transport still evicts some honest relays under such a policer before the switch: up to five of six in these runs.
