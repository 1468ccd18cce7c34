# The ten broken flows of the crisis

## Problem

[The crisis across 30 cells](cluster-surge-and-upgrade.md#the-broken-flows-of-the-second-run) broke 10 flows, and the probes of its seconds 110 to 112 had a p99 of 19 s. No simulation did either.

## What the run's counters show

- **It had no NAT traversal.** `sender.window.traversals` is 0, because the harness sends probes to random ports only in a network namespace of its own. Every simulation traverses. Users behind symmetric NATs thus had only public relays, and they were 65% of the slowest probes.
- All ten flows belonged to one worker machine and one gateway machine, so probably to one page of one user. Their reason is `stalled`. A session without any working relay ends earlier, as `gateway unreachable`.

## The slow probes

A cell of 83 relays keeps about nine public ones, and one of 30 cells keeps far fewer. We simulated 12 single cells without traversal (`crisis.toml --scale 0.083`, seeds 201 to 212, seconds 100 to 126).
Eleven had a probe p99 of 0.7 to 2.3 s. The twelfth had 6.4 s, and its 170 symmetric users shared about six public relays. None broke a flow.
With fewer public relays (seeds 211 to 218, after the change below), the p99 was 1.1 to 1.9 s with eight or nine left, and 2.0 to 5.2 s with two to six. A cell with three, which carried 2.5 Mbit/s, failed probes and broke one flow.
That tail is a lack of capacity, and we did not change it.

## The broken flows

`TestNewSessionSurvivesTheLossOfItsWindow` kills a new session's honest members and half or three quarters of its cell, 0 to 5 s after its first open. The directory is prompt, slow or refusing, which changed nothing: the cached candidates suffice.

Our guess had been a window that loses every member. That one recovers, because its reconnect earns credit from each lookup and prefers public relays.
**The failures were windows with one member left**, usually the relay that passes only small packets. They ended as `stalled`, like those of the run. Whether that run's user had such a member is not recorded.

1. The remaining member confirms the polls, so no reconnect starts.
2. The gateway has not noticed the exits yet, and offers exited relays. Each costs up to four requests, so the window's credit is gone within a second.
3. The window then tries one candidate per second, while dozens wait. The waiting ones even counted as working.
4. A candidate behind a NAT needs an introduction through the session, and a batch of those is too large for the remaining member.

**Change.** The rule that added members to such a window now also pays for them, unless the link is congested. It returns the waiting members to the cache first, and takes public relays once four more attaches have failed than succeeded, unless the session's credit is low.
It costs at most six candidates per 1.2 s, and ends with the cache.

| Time until the next 5 kB arrive, old and new on the same seeds | Seeds | Resets | Over 5 s | p99 (s) | Maximum (s) |
|---|---|---|---|---|---|
| Half of the cell exits; public, cone and symmetric users | 900 | 2, **0** | 20, 11 | 5.8 to 7.7, 4.7 to 5.6 | 9.2, 7.2 |
| Three quarters exit; cone users | 200 | 3, **0** | 20, 8 | 10.5, 8.0 | 11.3, 8.4 |

Those rows predate the condition on the session's credit. With it, 450 runs of both kinds had no reset and a maximum of 6.6 s.
The median of 2.4 s is the time in which an idle session notices the loss.

| Not kept | Result |
|---|---|
| Always public relays first | No gain, and a crowded cell has none to spare |
| Public relays first also while the session's credit is low | A shortened `relays-mostly-lost` broke 48 and 73 flows on seeds 301 and 402, against 30 and 18 without any change, and 31 and 19 now |
| Never public relays first | 1 reset in 300 seeds for cone users, whose introductions the remaining member dropped |
| The window's credit pays for a new path's first probe | No change in any seed |
| A failed attach returns two credits, or a trial lasts 0.8 s | Over 5 s: 8 and 7 of 900 instead of 11, which is within the noise |
| A symmetric user traverses while most of its members are silent | `relays-mostly-lost`, seed 301: 50 broken flows instead of 34 |

Without the gateway's pooled state, a window of 15 or more dead paths still takes up to 8 s: their probes use up the session's credit. With it, the gateway closes those paths.

## Opens behind overloaded directories

A new user's opens waited 9 s for a lookup that was not due for 5 to 10 s. They are now refused while that retry is pending (`sender/directory_overload.go`), as they are during a start delay.
A refused TLS handshake can be forged. It therefore refuses nothing for a sender with entry relays or carriers, and one without them cannot connect before the retry anyway.
The first open still waits for the directory's answer, which queues for up to 3 s.

## Fast relays in an overload of uploads

`upload-overload.toml` kept the fiber relays collapsed for 56% of the time, against 2.6% at `de06272`.
A protected relay's rate hint allows about one packet per second. That packet made its user active, an active user is admitted, and the next hint was a full share. Such packets now make nobody active.

| Overload from second 10 to 60, scale 0.15, seeds 8401 and 8402 | Collapsed (%) | Goodput of the capacity (%) | Failed 5 to 10 s afterwards (%) |
|---|---|---|---|
| Before | 60, 53 | 61, 68 | 17, 11 |
| Now | 0, 0 | 73, 78 | 4.1, 4.4 |

The whole scenario at scale 0.3, seed 8401, has no collapse either, and still fails: its goodput rose from 59 to 73% (limit 75), and its failures afterwards fell from 26 to 3.9% (limit 0.1).
In the short run, refusals last about 7 s after the overload, until the clients' retries have halved.

## The surge scenarios

One run per seed with `lirra-fleet simulate`, before the last two changes above. Misses are bold, and all other criteria held.

| Scenario, scale, seeds | Passes | Measure | Values | Limit |
|---|---|---|---|---|
| `crisis`, 0.15, 401 and 402 | 2 of 2 | Broken flows | 0, 0 | 0 |
| `many-light-users`, 0.1, 401 to 403 | 2 of 3 | Probe p99 over the ideal | **1.95**, 1.34, 1.49 | 1.5 |
| `user-surge`, 0.1, 401 to 403 | 0 of 3 | Broken flows | 0, **1**, 0 | 0 |
| | | Refusal p99 (s) | **1.07**, **9.0**, 0.95 | 1 |
| | | Failed afterwards (%) | **0.11**, 0, **0.17** | 0.1 |
| `relays-halved`, 0.25, 401 to 403; scale 1, 404 | 1 of 4 | Failed probes (%) | 0.2, 0.4, 0; 0.3 | 1 |
| | | Failed pages (%) | **30**, **41**, 15; **27** | 25 |
| | | Failed streams in seconds 40 to 130 (%) | 11, 10, 3; 7 | 20 |
| `relays-mostly-lost`, the same | 1 of 4 | Failed probes (%) | 2.4, **29**, **20**; **9.0** | 5 |
| | | Broken flows of about 12,500; of 51,000 | 0, **65**, 0; 1 | 0.01% |
| | | Goodput of the capacity; failed chat (%), seed 402 | **54**; **0.47** | 60; 0.1 |
| `overload`, 0.2, 401 and 402 | 0 of 2 | Failed afterwards (%) | **0.54**, **0.17** | 0.1 |
| | | Goodput of the capacity (%) | 80, 79 | 75; the target is **84** |

**Isolated opens.** A refused page used up its user's isolated opens for 2 s. At 12 pages per second that is 2.6% of 937 users at any time, and 2.3% of the probes failed on seed 301 of `relays-halved`.
A burst now leaves one token. A variant with two tokens instead of three failed 0.6% on that seed. We kept three, so that a name lookup and its connection still pass together.

### What bounds the rest

- **Failed pages against failures afterwards.** Each admitted page adds to the backlog that must drain later. No share of young flows passed more than one of the seeds 301 to 303:

  | `minYoungShare` | Failed pages (%) | Failed afterwards (%) | Failed streams (%) |
  |---|---|---|---|
  | 0.42 (kept) | 46, 15, 31 | 0.05, 0.10, 0.06 | 19, 6, 19 |
  | 0.48, and a transfer's weight falls linearly | 35, 3, 15 | 0.05, 0.22, 0.21 | 26, 10, 25 |
  | 0.54 | 24, 1, 6 | 0.05, 0.24, 0.33 | 31, 8, 26 |

  The one run at scale 1 misses by two points, with 0.009% failed afterwards. About 0.45 would probably pass it, and was not run.
- **Failures afterwards are timeouts of requests from the overload.** They were page objects, mostly of 0.5 to 3 MB, and late video. The harness also fails the later requests of their flows, so one or two such flows exceed the limit.
  In `overload`, 280 waiting sessions share 170 Mbit/s, so an equal share moves 2.3 MB in the 30 s of a timeout. No schedule that we tried helps: seed 301 fails 0.21%, 0.25% with equal weights for transfers, and 0.22% if responses do not pass their session's transfers.
- **Public relays.** Seed 301 of `relays-mostly-lost` keeps seven honest public relays with 5.5 Mbit/s for about 200 symmetric users and everyone's reconnects. They drop packets for over 12 s, and 25 flows broke before any change.
  On seed 402 of `user-surge` the tables of the 13 public relays are full, so a newcomer's handshake cannot reach the gateway, and 223 opens wait 9 s. `88884f97` has the same p99 there.
- **Refusals near 1 s.** On seed 302, three quarters of the slower ones had a session, so their time was spent on three to six overloaded paths.
- **`many-light-users`** has 280 probes, so its p99 is the third slowest. On seed 401 the routers and the fiber relays carry 89 and 93% of their rates, and the limit assumes a load of 63%.
