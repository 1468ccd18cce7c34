# What refills a sudden queue

## The problem

With [the hold](credit-hold.md), `launch-slow-machines.toml` still broke 1.3 to 1.6% of the flows, nearly all behind its starved link. We suspected the link tests at the end of a hold.
All figures are in virtual time unless stated. Cases are those of `BenchmarkBottleneck`, as location/stride/unit/percent/queue. Single runs of severe cases differ by a factor of two.

The cases of the steps below ran with the link limited from second 14 or 20. We counted each datagram by the function that sent it. Behind `users/10/packets/25/60s`, which passes 8 per user and second, seconds 5 to 7 offered 46 per user:

| Purpose | Per user |
|---|---|
| The senders' polls and probes | 9 |
| The gateway's replies, probes and other packets | 11 |
| Attaches, also those that precede an introduction | 4 |
| Link tests | 3 |
| Keepalives | 3 |
| Trials of the spare port | 2 |
| Address requests | 2 |
| The rest, mostly answers of relays and directories | 12 |

**The wave was real, but link tests were a small part of it.** An idle sender's hold ended about 3 s after its first late poll, before an answer could have crossed a queue of 2.5 s twice. Everything that serves an outage then began at once.

The starved link alone broke one flow of 6,104. The failure needs the scenario's other gateways and faults: at scale 0.2 with five gateways, a death at second 25 and the link at second 35, it broke 2.5 and 3.7%. That showed four more sources:

| Source | Size |
|---|---|
| The standby's window, which has no session and so no hold | About 6 attaches per user, and their answers |
| NAT traversals, which ignored the hold | 192 datagrams per batch, up to 23 per user |
| A late answer of a relay counted as evidence against a queue | It started the search early |
| Each late confirmation earned a packet | The gateway sent 3.5 per user and second |

## What each step gained

| Step | Case | Effect |
|---|---|---|
| The hold lasts 1.5 s longer for an idle sender, and the link tests are dense instead of long | `users/10/packets/25/60s`, five seeds | Resets 71 → 57 |
| Polls from a long queue share one acknowledgment | The same | 71 → 50 |
| One answering member postpones the search | `relays/1000/packets/15/60s`, two seeds | 313 → 199 |
| An acknowledgment from a long queue leaves one credit | The small reproduction, two seeds | Broken flows 3.0, 2.6 → 1.1, 2.3% |
| An idle sender keeps three credits instead of five | The same | 1.4, 0.4 → 1.2, 0.15% |
| **Those, and all windows and traversals wait for a prompt answer** | The same, four seeds | 1.2, 0, 0.15 and 0%; the queue 1.7 to 3.1 s instead of 5.1 to 6.5 |
| The gateway closes the paths of a few relays behind a long queue | `hosts/25` at 100 and 50%, `hosts/4` at 70%, 60 s | Resets 49, 44, 2, 9 → 0, 24, 0, 0 |
| A transfer earns its credit again after a long queue has drained | `users/25/packets/25/60s`, four seeds | 50 → 25, on different traces |

An idle sender behind a sudden round trip of 5.2 s puts 49 datagrams into the queue in 10 s (33 to 60 in 200 seeds), against 142 before.
At peak load (scale 0.12, seeds 61 to 63) the p99 of probes was 0.79 to 0.80 s against 0.80 to 0.83, and that of pages 1.09 to 1.26 s against 1.09 to 1.30.

If relays share the link, their users outside it sent most of its traffic: each path cost four probes from either end, each of which crosses twice. The gateway already knew the delay from the heartbeats.
**That change, `afdf713`, is reverted.** The independent check delayed the only three public relays of a cell by 2.2 s. The gateway closed their paths, so users on TCP or behind a symmetric NAT lost all of theirs: 26 and 29 flows were reset, against 0 and 2 without it.
Closing such a path only in a session that has a timely one was not tried. The figures below that involve relays behind the link include the reverted change.

## The result

`launch-slow-machines.toml` broke **0.18%** of the flows from second 70 on, against a limit of 0.01% (seed 7, with the rejected variant that discards the credit at any round trip over 3 s).
With the final code, seed 8 ran to second 110 and broke 0.27% of the flows of those 40 s. The steady p99 of 1.1 to 1.2 s is unchanged.

The grid on seeds 201 to 203, mostly with one run per case, behind the gateway's or all users' link unless stated. The row of 4% also has seeds 101 and 102.

| Measure | Target | Now |
|---|---|---|
| Stalls over 10 s | None | None; the longest was 9.2 s |
| Flows reset at 25% of the needed packets or more, with queues up to 1 s | 0 | 0 in eight runs, and in four on real sockets |
| At 15%; at 10% | 0.1%; 1% | 0; 0 to 0.97% in six runs |
| At 25% behind a queue of 60 s | 5% | 0, also on real sockets |
| Behind a link of 4% of the users, with queues up to 1 s | 1% of theirs | **About 2%**: 8 flows in ten runs, against 15 before. All were behind the queue of 30 ms |
| Goodput at packet limits of 25%; of 80% | 50% | 51 to 56%, and 50% behind the users' queue of 60 s; 69 to 76% |
| Goodput at byte limits of 25%; of 10% behind 1 s | 75% | 79 and 82%; **58 and 65%** |
| Loss in `TestDownloadsSurviveSaturatedGatewayLink`, 18 seeds | 3% | Up to 1.8% behind 200 ms; **1.0 to 7.3%** behind 60 ms |
| Mean recovery | 6 s | 4.5 s in 22 runs, from 0 to 10 |
| Round trip up to which flows survive a new address; a window's death | 3 s; 2 s | Both, in 150 of 150 seeds |
| Lines of the core | Under 14,287 | **About 19,900** |

The six runs on real sockets used `peak.toml` at scale 0.07 with a `slow_gateway` or `shared_link` of 8 packets per user and second for 30 s. All were valid, and the longest stall was 5.8 s.
We have no bound for the misses at byte limits, at the short queue of the gateway's link, or behind the short queue of 4% of the users, whose loss stays at 40 to 50%.

## What failed

- **One credit for an idle sender.** Four dead relays in a row then looked like an outage, in half of the seeds of `TestIdleWindowShrinksAndRefillsAtTheNextOpen`.
- **Taking any relay's answer in the hold's first 1.6 s for prompt.** Requests from before the queue are answered then. An answer now counts by the time of its request.
- **No probes of the gateway on the paths of delayed relays:** 216 resets instead of 104 in the four cases with relays.
- **Discarding the held credit at any round trip over 3 s** gained most (50 → 9). But a longer route earns no surplus, so downloads behind one stayed at half of their link, and idle senders noticed a later outage too late.
- **Progress requests at once behind a long queue, or without padding:** 1.18 → 0.93 to 1.16%.
- **Probes without an Attach during a hold** would save a further 0.1 to 0.5 s of queue. They are the only link test of a sender whose directories are down.

## Why the rest remains

The first second offers 19 to 27 datagrams per user, against 28 to 60 before the onset. At 8 per second that alone is a queue of 1.4 to 2.4 s, and the relays' own queues add up to 0.7 s in the next second.
From then on the traffic is near or below the link's rate. In the small reproduction, no run with a queue of up to 2 s broke a flow, and all from 2.4 s on did.

A queue of 2.5 s is a round trip of 5 s, beyond the 3 s for which the promises are designed. A trace shows why flows with pending bytes then break: a progress request repeats the first unconfirmed bytes,
which have usually arrived, so new bytes advance only at one packet per second for all flows of a session. A request for unsent bytes would need a second segment.

## A suspend looks like a queue

Two of the steps raised the failures of `TestIdleFlowSurvivesSystemSuspend` from 1 of 400 seeds to 12 of 228. A sender's clock stops during a suspend, so neither end sees a pause:
the gateway measures a round trip as long as the suspend, and takes every acknowledgment for that old until it has a new clock sample. A data packet needs four credits. The traces showed two ways to have fewer:

| Cause | Change | Failed seeds |
|---|---|---|
| | None | 16 of 300 |
| One waiting message counted as a transfer, so the hold ended with three credits. With nothing in flight, the fourth took a second | A transfer resumes with the five credits with which a hold starts | 9 of 400 |
| The first acknowledgment left one credit, although it confirmed no tracked packet. The answer to the gateway's only packet then took a path whose NAT mapping had expired | Only a confirmation cuts the credit to one | **0 of 600**, and 0 of 1,400 others |

So reverting the last step alone would not have been enough. The 134 cases with suspends, pauses, outages, queues, holds and fades kept their rates in 11,819 runs.

`users/25/packets/25/60s` on seeds 1 to 16 reset 380 flows with both changes and 329 without. Single runs reset 0 to 76, and 7 of the 16 seeds were better, so this shows no difference but does not exclude a small one.
The mean peak of the queue was 5.6 s against 7.3. We did not repeat the small reproduction or `launch-slow-machines.toml`, on which the cut to one credit was first measured.

## Ablations

The seven rules of [the earlier ablation](credit-hold.md#ablations) failed only 3 of 900 seeds of `TestRateDropBehindDeepQueuesBreaksNoFlow` together, too few to separate.
We narrowed its draws to those of the failures: 45 to 60 flows, 2 to 2.5 Mbit/s each way, and a queue of at least 350 ms.

| Disabled | Failed seeds of 300 | Of 500 others | Decision |
|---|---|---|---|
| None | 3 | 7 | |
| All seven | 75 | | |
| The small probe after queued data | 19 | | Kept |
| `getLatestRTT` | 17 | | Kept |
| `isBehindCommonQueue` | 6 | 10, with the next four | Kept |
| The pause of data for urgent flows; the pacing of large probes | 3; 3 | 7 for all four | **Deleted** after a sweep of 9,948 runs |
| The refund of repeated attaches; the late confirmation in `resumeOutageTimer` | 3; 3 | The same | Kept: their evidence is from whole scenarios, which we did not repeat |

So the guess that only one was needed was wrong, and the core has not shrunk.

Brief returns of the link now reset an idle flow in 4 of 3,000 new seeds, as before the hold. With [the relay's change](prototypes/held-datagram-age.diff) it was 3, so that stays unapplied.
