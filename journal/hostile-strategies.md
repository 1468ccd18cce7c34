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

## Every behavior and option alone

The mix in `liars.toml` has at most six relays of a kind. Each file of `scenarios/hostile/` gives all 30 one behavior or option, on the fastest links and with 60 colluders.
These are single runs in virtual time at `4a407a9`: scale 1, seed 1, one gateway, a warm-up of 4 s. No flow broke and every promise held.
Phones are the honest relays that lose packets and pause. Their utilization falls only where hostile relays forward, and so add capacity.

| Scenario | Swallowed (0.3%) | Eviction p99 (3 s), maximum (15 s) | Probe p99 in s (+15%) | Phone utilization |
|---|---|---|---|---|
| `none` | 0.000% | 0.0, 0.0 | 0.861 (+0%) | 31% |
| `advertised-rate` | 0.012% | 0.0, 0.0 | 0.878 (+2%) | 34% |
| `close` | 0.000% | 0.0, 0.0 | 0.861 (+0%) | 31% |
| `corrupt` | 0.000% | 0.0, 0.0 | 0.887 (+3%) | 35% |
| `delay` | 0.000% | 0.0, 0.0 | 0.932 (+8%) | 32% |
| `drop` | 0.012% | 0.0, 0.0 | 0.878 (+2%) | 34% |
| `drop-bursts` | 0.040% | 0.0, 0.0 | 0.869 (+1%) | 32% |
| `fraction-20` | 0.201% | 0.0, 0.0 | 0.878 (+2%) | 32% |
| `fraction-50` | 0.032% | 0.0, 0.0 | 0.869 (+1%) | 31% |
| `heartbeat-gap` | 0.156% | 2.3, 2.8 | 0.861 (+0%) | 33% |
| `identity-reset` | 0.002% | 0.0, 0.0 | 0.887 (+3%) | 35% |
| `intermittent` | 0.087% | 0.0, 2.9 | 0.878 (+2%) | 34% |
| `many-colluders` | 0.020% | 0.0, 0.0 | 0.878 (+2%) | 38% |
| `min-size` | 0.112% | 2.1, 2.5 | 0.861 (+0%) | 33% |
| `no-exit` | 0.013% | 0.0, 0.0 | 0.887 (+3%) | 34% |
| `phone-class` | 0.001% | 0.0, 0.0 | 0.869 (+1%) | 32% |
| `replay` | 0.000% | 0.0, 0.0 | 0.827 (-4%) | 14% |
| `shared-prefixes` | 0.004% | 0.0, 0.0 | 0.869 (+1%) | 33% |
| `start-after-bytes` | 0.192% | 2.5, 3.2 | 0.869 (+1%) | 32% |
| `start-time` | 0.298% | 2.1, 3.0 | 0.869 (+1%) | 26% |
| `throttle` | 0.207% | 0.0, 0.0 | 0.887 (+3%) | 34% |
| `to-gateway` | 0.012% | 0.0, 0.0 | 0.878 (+2%) | 34% |
| `to-user` | 0.002% | 0.0, 0.0 | 0.861 (+0%) | 33% |
| `victim-share` | 0.002% | 0.0, 0.0 | 0.896 (+4%) | 32% |
| `mixed-blackhole` | **0.852%** | 2.4, 3.1 | 0.896 (+4%) | 38% |
| `mixed-lossy` | **0.498%** | 0.0, 0.0 | 0.811 (-6%) | 13% |
| `mixed-victims` | 0.096% | 0.0, 0.0 | 0.887 (+3%) | 31% |

A relay that drops from its first datagram never passes verification. `advertised-rate`, `identity-reset`, `no-exit` and `shared-prefixes` therefore test little alone,
which is why the `mixed` files exist. With `--policy relay-ack`, `drop` swallows 3.1% and its eviction p99 is 110 s (`e015ba1`, scale 0.3).

Two files missed at `e015ba1`: `start-time` with 0.67% and `heartbeat-gap` with 0.32%.

**`start-time`.** The relays swallowed 16%, 12% and 4% of all bytes in the three seconds after they began to drop (scale 0.3). An accusation follows 2.3 s of probes, and until
then each session lost a window of its own. Timeouts of three users with no confirmation between them now make all sessions avoid the relay. That alone gives 0.21%
instead of 0.49% (`0c2082c`, scale 1). The table's figure has no margin. Most of the rest is sent in the first second, and uploads do not get the signal.

**`heartbeat-gap`.** The silence budget refilled during an exclusion, so each return bought another 8 s without accusations. The budget is now empty when an exclusion ends.
That alone gives 0.17% instead of 0.29% (scale 0.3). The pooled timeouts alone gave 0.28% instead of 0.31%.

Their cost, as probe p99 in seconds without and with both changes, in single shortened runs at scale 0.3: `hostile/none` 0.878 and 0.869, `relay-loss` 0.932 and 0.942,
`second-fleet` 1.616 and 1.553, `load-80-no-nat` 0.961 and 1.010. Goodput was equal within 2%. We did not repeat them to separate the last pair from noise.

Two misses remained, which the next section fixes:

- **`mixed-blackhole`.** We guessed that users run out of accusations. That was wrong: at scale 0.3 with 60 colluders it swallows 0.69%, and 0.66% without the budget.
  An identity meets only a few active users in its 20 s, and each loses a warm-started window before any evidence exists. With 375 colluders it is 1.87%, and 0.34% if
  identities are kept. Untried: a smaller first window on a new relay, or a cost per identity.
- **`mixed-lossy`.** Pooled loss covers only what the gateway sends, so each uploader has to measure a loss of 20% alone, against an eviction threshold of 17%.

## Bounded warm starts and pooled upload loss

All figures are single runs in virtual time, one per seed from seed 1 on. The baseline is `e8dbb53`. Excess is the probes' mean time above the ideal in `latency.toml`, and may grow by 3 ms.

| Scale 1 | Baseline | `4bcc1c3` | Before the download discount |
|---|---|---|---|
| `mixed-blackhole`, swallowed | 0.82% | 0.19% | 0.19%, 0.22% |
| `mixed-lossy`, swallowed | 0.50% | 0.08% | 0.08%, 0.07% |
| `start-time`, swallowed | **0.31%** | | **0.31%** |
| Excess (ms) | 56, 59 | | 56, 59 |
| `latency.toml`, longest eviction (s) | 2.5, 3.2 | | 4.2, 3.4 |

`start-time` now misses with or without these changes, which do not apply to relays that have earned their traffic.

### Warm start

In `mixed-blackhole`, 95% of the swallowed bytes were large packets to users, about 100 kB per user and identity. Only the gateway's window is therefore bounded.

| Bound on the first window, alone, scale 0.3 | Swallowed | Excess (ms) |
|---|---|---|
| None | 2.85%, 1.71% | 56, 61 |
| Half of the packets confirmed on the path | 0.31% | 81, 86 |
| **Kept:** the same, or half of the third-largest such count among the relay's users | 0.52%, 0.20% | 56, 62 |

Seed 1 still misses at scale 0.3. We did not try a sum over users, because a relay that forwards 10 kB for each of many users would reach any sum.
Three colluders whose data the relay forwards lift the bound. The scenario's colluders lose their data like other users, so it does not measure that.

### Upload loss

The gateway counts missing packet numbers before each large packet, and reports every 24 packets whether the path is lossy.
Three lossy users who are a majority of the reporters limit the relay's rate hints to 48 kbit/s.

| Variant, scale 0.3 | Swallowed in `mixed-lossy` | Excess (ms) |
|---|---|---|
| None | 0.53%, 0.46%, 0.43% | 56, 61 |
| A: lossy above 10% plus twice the loss of all packets on the session's other paths (`97f57d5`) | 0.29%, 0.08% | |
| A without pooling: a lossy path limits only its own hint | 0.41%, 0.33% | 56, 63 |
| A, limiting only paths that have lost 5% themselves | 0.50%, 0.29% | 56, 61 |
| B: lossy above 8% plus twice the unweighted mean of the other paths; a path with a low-loss report is exempt | 0.07%, 0.07%, 0.07% | 56, 62 |
| B with reports every 12 packets | 0.14%, 0.11%, 0.20% | |
| **Kept:** B, with the relay's download loss instead of that mean if it is higher | 0.07%, 0.07% | 56, 62 |

The rows from B on include the warm-start bound. A's likely weakness is that other hostile relays carry most of a session's packets, and so raise its threshold.
With the exemption, false reports limit an honest user's path for 24 packets.

**B harmed `second-fleet.toml`**, which `latency.toml` did not show. Congested honest relays lose packets in both directions, and B limited them too.

| `second-fleet`, scale 0.3, seeds 1 to 4 | Goodput (Mbit/s) | Failed requests (%) | Broken flows |
|---|---|---|---|
| Baseline | 165, 169, 156, 157 | 0.37, 0.29, 1.97, 8.34 | 0, 0, 0, 0 |
| B | 160, 168, 153, 148 | 1.15, 0.14, 2.92, 12.10 | 0, 0, 0, 1 |
| Kept | 166, 170, 155, 156 | 0.45, 0.24, 2.34, 7.14 | 0, 0, 0, 3 |

The warm-start bound alone also breaks those three flows of the overloaded seed 4. We did not separate that from noise.
By construction, and unmeasured, a relay escapes the count if it also drops 6% of downloads, or drops in long bursts, because one gap counts as at most three packets.

### A stall that these changes exposed

Seed 38 of `TestDegradedGatewayKeepsThePromises` stalled for 10 s, although 8,000 seeds passed without the changes. The sender had evicted its last relay and heard from no other for 7 s.
It took that for an outage of its own link, and extended its attestation by 3 s. A session without paths now assumes no such outage (`cc442b7`). 4,000 seeds then passed.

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

### The same test with one defense disabled

Overlay builds of `e015ba1` with the two added cases. Seed 0 has pooled state and seed 1 has none.

| Defense | Edit | Result |
|---|---|---|
| Handshakes per attachment | `gateway/handshake.go`: rate and burst of `attachmentLimit` are 1e6 | Fails: over 200 sessions within 2 s of the flood. The p99 is unchanged, because virtual time charges no CPU time |
| The relay's fair queue | `relay/forward.go`: enqueue each datagram in a new `packetQueue` | Fails: handshake flood +19% (seed 0); slow timestamps +28%, and the upload flood evicts an honest relay (seed 1) |
| Attachments per address | `relay/admission.go`: `maxEndpointAttachmentCount` is 16,384, and a full table evicts nobody | **Passed**, because the other users attach before the flood. The new `TestUserJoinsDuringAttachFlood` fails |
| The relay's reply budget | `takeReplyToken` takes no token | No effect |
| Agreement of users on loss and delay | `relaystate/loss.go`: the mean includes the two worst reports, and `isExcessShared` needs 1 of 1 | Random timestamps: 211 ms instead of 196, within the limit |
| Skipped packet numbers | `transport/recovery.go`: no check of `skippedNumber` | The new optimistic acknowledgments: 209 ms instead of 199, within the limit |

No single edit made withheld or optimistic acknowledgments harm other users, so for those two the test is not known to provoke the failure.

### Fleet scenarios with one defense disabled

`hostile-users.toml` at `e015ba1`, scale 0.3, seed 1, measured from 30 to 90 s. The p99 of `latency.toml` is 0.835 s. Virtual time does not measure memory.

| Edit | Probe p99 (s) | Late stream segments |
|---|---|---|
| None | 0.835 | 0.2% |
| `Accuse` does not call `takeAccusation` | 0.827 | 0.5% |
| `Accuse` excludes after one accusation | 0.878 | 7.4% |
| `checkAdmission` has no per-user case, and `transport.MaxFlowCount` is 2^20 | 0.835 | 0.2% |
| `initialWindow` is 16 MiB, and `pauseIfBlocked` does nothing | 0.835 | 0.1% |
| All four, no exclusion quota, and no rate condition in `IsOverloaded` | Infinite: 19% failed | 83% |

Its memory limit counts the hostile users' own senders. Seed 1 draws three users with blocked readers and grows 1.20 times on real sockets. Seed 81 draws eleven and fails with 1.54:
the workers grow by 560 MiB, and the credit of those 1,100 flows is 550 MiB. The gateway's memory is flat. We left the limit as it is.

That scenario does harm only with several defenses off, and never reaches the per-user flow limit. Two stronger ones fail with a single defense off (scale 0.3):

| Scenario | Edit | Result |
|---|---|---|
| `hostile-users-short-requests` | No rate condition in `IsOverloaded` | 711 broken flows, a stall of 10.4 s, 74% late segments |
| `hostile-users-held-flows` | No per-user flow limit as above, with 60,000 flows per gateway | 71% of probes fail |

Their first versions counted the hostile users' own refused probes as other users' failures: 0.4% of all, which raised the p99 by 6 to 11%. The flooding classes are now `exclusive`; no limit changed.
With all defenses, at `4a407a9` and scale 1, against 0.861 s without hostile users:

| Scenario | Probe p99 (s) | Failed probes |
|---|---|---|
| `hostile-users-short-requests` | 0.869 (+1%) | 0 |
| `hostile-users-held-flows` | 0.878 (+2%) | 0 |
| The same with 18,872 flows per gateway, as 20,000 descriptors allow | **Infinite** | **1.1%** |

The last row was at first a complete outage: 99.98% of probes failed, and goodput was 82 of 713 Mbit/s. Each hostile user could hold 2,048 flows, and peak traffic leaves about 4,000.
A user's limit is now 32 equal shares of the table, which gives 705 of 710 Mbit/s. The minimum of 256 flows, chosen so that one browser is not refused, still lets about 15 users take the spare flows.
At scale 0.3, a minimum of 128 gave 0.2% failed probes. A limit of an eighth of the free flows gave 15%, because hostile users who arrive first keep what they took.
