# Strategies against the defenses

A model that did not write the defenses read them and chose three relay strategies that it expected to work.

| Strategy | Target |
|---|---|
| Imitated pauses (`heartbeat_gap_ms`) | The gateway discarded accusations and loss reports for 4 s after any heartbeat gap, so one gap every 4 s voided all pooled evidence |
| Passing probes (`drop_bursts`) | One confirmed probe restored a path, and packets that timed out never entered its loss fraction |
| Delaying data by 1.2 s (`delay`) | Small packets keep the delay estimate low, and late confirmations prevent eviction |

## Measurements

`lirra-fleet simulate --scale 0.2 --threads 2`, with all 30 hostile relays of `liars-evasive.toml` in one group. Each cell is one run: probe p99 in
seconds, and the share of bytes swallowed. The three rows of seed 72 were built within seconds of each other; the others include unrelated tuning.

| Version, seed | `liars-none` | Imitated pauses | Passing probes | Delaying |
|---|---|---|---|---|
| Before, 71 | 0.896 | 0.970, 1.20% | 0.887, 0.18% | 0.887 |
| Before, 72 | 0.887 | 0.980, 1.86% | 0.914, 0.23% | 0.896 |
| Silence budget, 72 | | 0.887, 0.12% | 0.887, 0.22% | |
| Also loss streaks, 72 | 0.887 | 0.869, 0.12% | 0.887, 0.10% | 0.961 |
| Both, 73 | 0.905 | 0.878, 0.12% | 0.896, 0.29% | 0.923 |

The mixed `liars-evasive.toml` swallowed 0.52% before (seed 71) and 0.08% after (seed 73). The limit is 0.3%.

**Imitated pauses worked.** Silence now excuses a relay for 8 s, and then for 15% of the time. Charging time rather than counting gaps covers every gap length.

**Passing probes worked against the sender's window alone**, which the fleet figures hide. Without pooled state the relay was still in the window after
15 s in 4 of 4 directed runs. A path now keeps a score of lost and confirmed data, and probes restore it only three times while over a third is lost.
Eviction takes 2.2 to 2.7 s. The change in the fleet is within the spread between seeds. Such a relay passes its probation, so it gets data again after each doubling quarantine.

**Delaying was a wrong guess.** The worst run is 8% above `liars-none`, within the 15% target, so nothing was changed.

## Hostile users

`TestHostileUserDoesNotDelayOthers` runs 10 users on 40 relays beside one heavy downloader, who edits its packets before sealing them. The table gives the
others' p99 in milliseconds over six seeds per column. Colluding credentials were not tested.

| The heavy user | Pooled state | Without |
|---|---|---|
| Is honest | 205 to 213 | 323 to 382 |
| Withholds 80% of its acknowledgments | 199 to 210 | 299 to 338 |
| Sends random or slow timestamps | 195 to 201 | 308 to 360 |
| Floods handshakes | 213 to 221 | 326 to 358 |
| Floods attaches | 201 | 298 to 321 |
| Floods authentic packets | 210 to 215 | 309 to 349 |

With pooled state no strategy added over 5%, so nothing was changed. Without it the baseline itself varies by about the test's 10% limit: the worst
pair is just under it, and the handshake flood of seed 1 exceeded it once on an intermediate version of the tree. That cause was not isolated.
