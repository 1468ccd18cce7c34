# Current candidates, a relay's NAT entries, and port mapping at senders

Figures are from `lirra-fleet simulate` unless stated, one run per seed. "Before" is `386328f`.

## Short-lived relays

**Problem.** On `short-lived-relays` the probes' p99 had risen from 1.46 to 2.6 times the ideal. No request failed.

**How we found the cause.** A dump of the window at the end of each slow probe showed the same picture every time: two or three working members, a dozen attaches to relays that had exited, and offered relays that had not been tried for up to 4 s.

| Cause | Since |
|---|---|
| A batch of candidates is worthless after one lifetime of the relays, and a window waits 25 s between lookups | Always |
| Attaches cost credit, and only an answered one earns it back. The failing ones emptied it, and offered relays waited behind them | The short attach |
| An attach is a path's first probe, which waits for the session's credit. That wait counted as the signals' round trip, so an attach's timeouts grew to 12 s | The short attach |

A bisection was started and abandoned. In the shortened run at scale 0.2, the parent of the short attach (`6535c58`) collapsed with 16% failures for a reason that later commits had removed, so the p99 does not order those commits.

**Decision.** The gateway sees every lost path and failed attach, and answers with three candidates. Priorities within the credit would only have changed the order of useless attaches.
The [earlier trial of fresh candidates](tail-latency.md#a-second-search) was rejected because the sender asked for them, which counted as lookups. The round trip is now measured from the first Attach. The two changes were not measured apart.

| Scale 0.2, seconds 50 to 100, seeds 1 and 2 | Before | After |
|---|---|---|
| Probe p99 over the ideal | 2.59, 1.80 | 1.13, 1.11 |
| Page p99; stream p50 (ms), means | 2,082; 655 | 1,420; 592 |
| Lookups per second | 24 | 0.3 |
| Offers, of the wire bytes (limit 0.5%) | 0.03% | 0.19% |
| Attach bytes per user and second | 828 | 466 |

The whole scenario passes at scale 0.25 on the seeds 1, 61 and 62, with 1.23, 1.17 and 1.26 times the ideal. On `peak` (seeds 11 and 12) no time changed beyond the noise, and offers rose from 0.02 to 0.07% of the bytes.
Each message costs the gateway a sample of about 50 µs, which by arithmetic is 2% of its CPU time at peak. Sending none after a retirement saved a quarter of them, and was not kept.

## 1,024 NAT entries

A traversal succeeds when one of the relay's R probes meets one of the sender's S ports, so R times S must be about 64,000. The relay's entries are the scarce side: each lasts 30 s.

| `symmetric-users`, scale 0.25, seed 1 | Pairs in 150 s | Failed requests, seconds 60 to 120 |
|---|---|---|
| No limit, R = 512, with replacements | 3,282 | 2.3% |
| The limit, R = 256, and the gateway declines what has no room | 1,831 | About 25% |
| R = 128, no backoff after a decline, and late probes only from spare entries | 2,703 | 10% |
| **The last room goes to senders with few relays**, and the two fixes below | 3,202 | 6.4% |
| Twice the ports while no relay delivers, and a stricter test for sequential ports, on a later main | 3,002 | 1.7% |

- A symmetric sender with fewer than three observers never got a verdict on its NAT, and attached cone relays in vain for minutes. A successful traversal is now that verdict.
- Full public relays are not listed, so their large cell looked like a small one, which is polled every 2 s. Lookups fell from 112 to 30 per second, but the last row has 71.

**`symmetric-users` cannot pass within the limit.** Its 162 cone relays at that scale have about 770 free entries each, which is 3,800 probes per second in total. The run used 3,450.
A pair costs about 160, so at most 24 pairs per second can form. The scenario needs 3,400 pairs within its first minute, and 14 per second to replace those that end. It also failed without the limit.
R = 64 might pass, but would cost the sender 1,000 ports per pair. R = 128 already costs about 450 instead of 200. **Four busy senders behind one router now hold 4,207 entries instead of 1,595** (real sockets, one run each).

`carrier-nat` at scale 0.25 passes on the seeds 801, 802 and 803, with 0.038%, no and 0.023% failures, each on another build. The [first patch](relay-protocol-3.md#a-limit-on-a-relays-nat-entries-is-not-merged) had 0.2 to 0.3% on seed 801, because a relay without entries failed silently.
`few-public-relays` at that scale passes on seed 721. Seed 722 fails 403 requests, and 440 before.
Fewer probes first raised the resets after an outage with a new address from 15 to 24%, and left 0.5% of the senders without a session for 40 s: two of three random ports had looked like a sequence.
A stricter test for that, and twice the ports while no relay delivers, gave 6% and none in 1,500 seeds.
On real sockets with nftables, a relay's peak fell from 2,113 to 559 entries.

## Port mapping at senders

The sender uses the relay's code, and only after its NAT has kept relays out of reach. Nothing verifies the mapping except an attach through it, so the mapped port is named only where nothing else works.
Our first version counted the attaches that had begun before the mapping against it, and 2 of 86 seeds then ignored a working mapping for five minutes.

| `peak`, scale 0.25, seconds 20 to 70, seeds 71 and 72 | Download (Mbit/s) | Stream p50 (ms) | Page p99 (ms) |
|---|---|---|---|
| No router grants a mapping, as in the scenario | 8.9, 6.4 | 522, 507 | 1,221, 1,448 |
| 20% of the mobile and 60% of the broadband users' cone NATs do, which is an assumption | 9.7, 6.4 | 497, 492 | 1,116, 1,419 |


## `second-fleet` had regressed too

Its probes' p99 was 5.6 to 6.7 s, and the streams' p50 1.0 to 1.5 s. We suspected the windows, but the slow sessions had idle relays. A dump of each blocked turn showed [the limit for shared links](gateway-rate.md):
the loss and delay of wireless relays made a tenth of the users count as queued, and sessions then got five packets per 0.8 s.

| Scale 0.2, seconds 20 to 70, seeds 51 and 52 | Stream p50 (ms) | Probe p99 (s) | Resets behind a link of 25% of the users with a queue of 30 ms, two seeds |
|---|---|---|---|
| Before | 1,477, 1,041 | 6.7, 5.6 | |
| With replacements | 1,185, 803 | 6.0, 4.7 | 3, 2 |
| No limit for single sessions | 763, 595 | 1.68, 1.46 | Not run |
| A session's loss counts only beyond 10% | 741, 595 | 1.54, 1.54 | 12, 6 |
| **A user counts as queued from a level of 0.6 instead of 0.3** | 741, 595 | 1.54, 1.54 | 3, 3 |

On the new seeds 71 to 73, the stream p50 is 631, 644 and 549 ms. That is still one threshold between two distributions. A fleet with much worse relays would cross it again.

## Where the slowest probes wait

On `peak` (scale 0.25, seed 1) the slowest 1% take 978 ms against their bound of 481.

| Part | ms |
|---|---|
| The open | 225 |
| The origin and propagation, which are most of the bound | 438 |
| Pacing; the user's other flows | 130; 52 |
| The relay; the user's link; recovery | 64; 47; 20 |

The largest part is the round trip of the open. These probes dial an IP address, and must get the exact error of a failed connect, so no early reply may remove it. Around the p99 nearly every probe has a distant origin, and is within 5% of its ideal time.
With `--fast-open=true`, which gives up that error, the p99 falls from 795 and 819 ms to 670 and 657 (seeds 71 and 72), and the p50 from 336 to 231 ms. Requests for a host name on a TLS port get that by default.

## Downloads: tried without gain

`peak` at scale 0.25, seconds 20 to 70, seeds 11 to 13.

| Variant | Download (Mbit/s) |
|---|---|
| None | 6.24 |
| Offers of up to 18 relays that fill the budget, twice as often, and a budget that rises twice as fast | 6.33 |
| 2.5 times the offers per spare capacity, up to full utilization | 6.34 |

Users on fast links get 4 to 8 Mbit/s from 30 to 40 relays, so they wait for the cell's capacity and not for offers. Traversal from a cone sender to a symmetric relay was not built.
