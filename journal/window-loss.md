# The ten broken flows of the crisis

## Problem

[The crisis across 30 cells](cluster-surge-and-upgrade.md#the-broken-flows-of-the-second-run) broke 10 flows, and the probes of its seconds 110 to 112 had a p99 of 19 s. No simulation did either.

## What the run's counters show

- **It had no NAT traversal.** `sender.window.traversals` is 0, because the harness sends probes to random ports only in a network namespace of its own. Every simulation traverses. Users behind symmetric NATs thus had only public relays, and they were 65% of the slowest probes.
- All ten flows belonged to one worker machine and one gateway machine, so probably to one page of one user. Their reason is `stalled`. A session without any working relay ends earlier, as `gateway unreachable`.

## The slow probes

A cell of 83 relays keeps about nine public ones, and one of 30 cells keeps far fewer. We simulated 12 single cells without traversal (`crisis.toml --scale 0.083`, seeds 201 to 212, seconds 100 to 126).
Eleven had a probe p99 of 0.7 to 2.3 s. The twelfth had 6.4 s, and its 170 symmetric users shared about six public relays. None broke a flow. That tail is a lack of capacity, and we did not change it.

## The broken flows

`TestNewSessionSurvivesTheLossOfItsWindow` kills a new session's honest members and half or three quarters of its cell, 0 to 5 s after its first open. The directory is prompt, slow or refusing, which changed nothing: the cached candidates suffice.

Our guess had been a window that loses every member. That one recovers, because its reconnect earns credit from each lookup and prefers public relays.
**The failures were windows with one member left**, usually the relay that passes only small packets. They ended as `stalled`, like those of the run. Whether that run's user had such a member is not recorded.

1. The remaining member confirms the polls, so no reconnect starts.
2. The gateway has not noticed the exits yet, and offers exited relays. Each costs up to four requests, so the window's credit is gone within a second.
3. The window then tries one candidate per second, while dozens wait. The waiting ones even counted as working.
4. A candidate behind a NAT needs an introduction through the session, and a batch of those is too large for the remaining member.

**Change.** The rule that added members to such a window now also pays for them, unless the link is congested. It returns the waiting members to the cache first, and takes public relays once four more attaches have failed than succeeded.
It costs at most six candidates per 1.2 s, and ends with the cache.

| Time until the next 5 kB arrive, old and new on the same seeds | Seeds | Resets | Over 5 s | p99 (s) | Maximum (s) |
|---|---|---|---|---|---|
| Half of the cell exits; public, cone and symmetric users | 900 | 2, **0** | 20, 11 | 5.8 to 7.7, 4.7 to 5.6 | 9.2, 7.2 |
| Three quarters exit; cone users | 200 | 3, **0** | 20, 8 | 10.5, 8.0 | 11.3, 8.4 |

The median of 2.4 s is the time in which an idle session notices the loss.

| Not kept | Result |
|---|---|
| Always public relays first | No gain, and a crowded cell has none to spare |
| Never public relays first | 1 reset in 300 seeds for cone users, whose introductions the remaining member dropped |
| The window's credit pays for a new path's first probe | No change in any seed |
| A failed attach returns two credits, or a trial lasts 0.8 s | Over 5 s: 8 and 7 of 900 instead of 11, which is within the noise |
| A symmetric user traverses while most of its members are silent | `relays-mostly-lost`, seed 301: 50 broken flows instead of 34 |

Without the gateway's pooled state, a window of 15 or more dead paths still takes up to 8 s: their probes use up the session's credit. With it, the gateway closes those paths.

## Opens behind overloaded directories

A new user's opens waited 9 s for a lookup that was not due for 5 to 10 s. They are now refused while that retry is pending (`sender/directory_overload.go`), as they are during a start delay.
A refused TLS handshake can be forged. It therefore refuses nothing for a sender with entry relays or carriers, and one without them cannot connect before the retry anyway.
The first open still waits for the directory's answer, which queues for up to 3 s.
