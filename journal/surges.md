# Serving short flows first, and admitting sessions

## Problem

With half of the relays gone, a cell refused half of the probes and three quarters of the pages, because downloads and video had a backlog. In the launch run, cells refused 4,000 to 8,000 flows per second beside idle relays.
Ten times the users broke 3% of the flows, and refusals took 9 s. The [first attempt](demand-window.md#serving-young-flows-first-not-merged) found no threshold that served both `relays-halved` and `overload`.

[The crisis](crisis.md) has later figures. These are from `lirra-fleet simulate`, one run each on seed 1 unless noted. The machine was too busy for repeats of every step, so differences of a few percent between rows are noise.

## Result

Before is `281441b`. The new figures also contain the other changes since, above all the short attach and the gateway's rate. Misses are bold.

| Scenario and scale | Measure | Before | Now | Limit |
|---|---|---|---|---|
| `relays-halved`, 0.15 before and 0.25 now | Failed probes; pages (%) | 49; 74 | 0.3; 18 | 1; 25 |
| | Failed streams, whole run (%) | 21 | 5 | 20 |
| | Failed requests from 10 s after the fault (%) | 0 | **0.9** | 0.1 |
| `relays-mostly-lost`, the same scales | Failed probes; goodput of the capacity; failed afterwards (%) | 70; 45; 14 | **8.5; 58; 0.8** | 5; 60; 0.1 |
| `user-surge`, 0.05, seeds 1 and 2 now | Broken flows (%) | 3.2 | **0.01, 0.06** | 0 |
| | Refusal p99 (s); goodput (%) | 9.0; 50 | **1.8, 2.2**; 70, **60** | 1; 65 |
| `user-surge`, 0.1 | Broken flows (%); refusal p99 (s); goodput (%) | 2.5 and 3.3 on seeds 31 and 32; 9 | **0.22; 6.4; 61** | 0; 1; 65 |
| | Failed chat (%); lookups per user and second | | 1.6; 0.011 | 2; 0.033 |
| `overload`, 0.2, seed 21 | Goodput of the capacity; failed afterwards (%) | 79.8; 0.21 | **80.7; 1.1** | 84; 0.1 |
| `crisis`, 0.15, seeds 1 and 2 | Broken flows; failed probes after the arrivals (%) | | 0; 0.4, 0.5 | 0; 1 |
| | Probe p99 from 30 s after the return, over the ideal | | **1.82**, 1.34 | 1.5 |
| `many-light-users`, 0.1 | Probe p99 over the ideal; goodput of the offered (%) | 1.49; 91 | 1.25; **92** | 1.5; 93 |
| `heavy-users`, 0.25 | | Passes | Passes | |
| `short-lived-relays`, 0.25 | Probe p99 over the ideal | 1.46 | **2.56** | 1.5 |

The pressure of `peak` and `short-lived-relays` stayed below 0.1 and 0.2, so neither run used the ranks or the admission.
The latter's p99 is 1.55 times the ideal at `5d90186`. At `08f9fe3`, with the short attach and before this change, 56% of its requests failed, and the attach's later fixes left 2.56.

`launch-slow-machines`, seed 8, ran once with only the first version of this change. Overload refused 452 requests in the whole run.

| Seconds | 30-50 | 150-190, no fiber | 190-210 | 210-230 | 230-260 |
|---|---|---|---|---|---|
| Failed requests before (%) | 7.7 | 1.3 | 7.6 | 19 | 0.06 |
| Now | 3.2 | 0.8: no probe, 1.4% of the pages | 1.9 | 1.6 | **0.35** |

## What stands in the way

- **Timeouts after a fault are the price of not refusing.** A request that began during the fault times out 30 s later, and takes its flow's later requests with it. Their victims were large page objects, which sink to the rank of a transfer, and heavy users with ten unfinished flows.
  The old rule passed that criterion by refusing three quarters of the pages, so that little backlog remained.
- **`user-surge` fills the relays' tables.** 3,750 users hold 12,900 attachments, and in one dump 17 of the 40 most used relays were full. The draw at scale 0.1 has no public fiber relay.
  Its newcomers flood a few slow public relays before any handshake reaches the gateway, and their opens wait 9 s. Only the directories see those users earlier, so the pacing should start there.
- **84% of the capacity** needs 98% utilization at the measured wire ratio of 1.17. Routers and fiber relays reach 95%, but laptops 83% and phones 70%, because those behind symmetric NATs stay mostly idle.

## The scheduler

`relays-halved` at scale 0.15 in the first three rows, and then 0.25.

| Change, added to the previous row | Probe p95 (s) | Failed pages; streams (%) | Goodput, of capacity (%) |
|---|---|---|---|
| Before | Half fail | 74; 21 | 65 |
| Short messages accept 70 ms of queue, responses up to 68 and transfers 23; young flows limited to 38% of the capacity | 10.8 | 8; 34 | 63 |
| Short messages 110 ms, slower aging, 40% of an upload's share, and a limit relative to the data sent | 1.15 | 15; 25 | 73 |
| The limit follows the rate of waiting responses | 1.26 | 10; 11 | 76 |
| Equal bytes in the queue per session, weighted by the time since its request; a share of 42% | 1.42 | 16; 9 | 77 |
| Responses pass the session's own transfers, and get wider windows | 1.42 | 19; 5 | 77 |

- **Short messages must outrank everything by a margin.** Uploads, acknowledgments and aged sessions held the queues at 70 to 100 ms, so the first variant gave short messages no priority at all.
- **A video that falls behind looks like a download**, because its pipelined responses merge into one message. The time since the last request separates the two, and the size does not.
- A share of 37% instead of 45% fails 32% of the pages instead of 10%, and 6% of the streams instead of 11%.
- Bursts of two packets for transfers changed nothing. A constant quarter of an upload's share left a cell with only uploads below 75% load, so it applies only to a relay with a backlog.

## Admission of flows

| Rule | Result |
|---|---|
| A limit on young bytes relative to the capacity | In `user-surge` control traffic displaced the data, so the limit was never reached, and 1,700 of 1,875 users had a backlog |
| Every user may open 0.4 flows per second beyond the limit | In `overload` the retries of pages used that up: young flows had 70% of the data, and 38% of the streams failed |
| Refused opens use that allowance too, and the limit follows the responses' rate | 14% of the streams fail, and 7% with the last row above |
| Only download bytes count as young | A cell of uploaders refused nothing. Sessions with four unfinished flows are now refused while the mean session has under 400 kbit/s |
| The limit follows only the responses' mean rate | Those on the old relays stay slow after the others return, and 5.5% of the requests of `relays-mostly-lost` failed. Their latest rate gave 4.9%, and lifting the limit when the data doubles 0.8% |
| Isolated opens are thinned from a short backlog of 2.5 instead of 1.5 | `relays-mostly-lost` fails 4.7% of the probes instead of 8.5%, but `user-surge` fails 0.7% of the requests afterwards instead of none. Not kept |
| All isolated opens are thinned alike | 9% of the chat failed in `user-surge`. With an exception for idle users' retries, 1.5% |

## A surge of users

We expected pacing the handshakes to be the fix. It was one of seven, each found in a dump of the relays or of the windows whose flows broke. Scale 0.05, seeds 1 and 2.

| Cause | Change | Broken flows (%) |
|---|---|---|
| | Before | 3.2 |
| 1,700 users arrived within 2 s, and each attached ten relays | Admission of sessions, and the idle budget with the handshake | 1.5 |
| Sessions that had waited 0.5 s ignored the limit on active users, so 95 were active on the fiber relay, and it collapsed | They get one packet per second, elsewhere | 0.01 to 0.2; 1.0 |
| Overloaded honest relays were excluded, up to the quota of a third, which then protected the blackholes | No exclusion of a proven relay while capacity is scarce | ; 0.16 |
| Every user's acknowledgments and copies chose the fiber relay | Small packets avoid it too | 0; 0.12, then 0 |
| Windows of three consisted of the public relays of the first attach (scale 0.1) | A newcomer replaces them | 0.49 to 0.17 |
| `many-light-users`: users behind cone NATs filled the public relays, and honest ones were excluded before any data had proved them | All such users leave them; no exclusion in a surge | 1.4 to 0.24, together with the gateway's rate |
| The same: a blackhole held one of three slots for 30 s | Silent members do not count, and no exclusion at the smallest budget | 0 |

- The first pacing did nothing: it exempted users whom the gateway still knew, and the harness had connected all of them in its warm-up. Returning users are arrivals too.
- Charging an arrival at its first packet instead of its handshake came a round trip too late for a burst.
- Twice the attachments per relay let the users in sooner, and broke four times as many flows.
- Overloaded relays set the former bottleneck flag of the [control loop](control-loop.md), and sessions then stayed at low credit. The tables of steps above ignore that flag. Ignoring the flag for the bonus raised the goodput of `relays-mostly-lost` from 54 to 58%.
