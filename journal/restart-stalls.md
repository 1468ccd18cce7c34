# The longest stall of an upgrade

## Problem

After [sessions came to survive a restart](session-restarts.md), a full cell on real sockets stalled for 5 to 6 s in an upgrade, against a target of 3 s. One run failed 0.04% of its requests.
I logged every stall above 1.5 s with its flow, traced the packets of a quarter of the sessions, and profiled the successor's first two seconds.

## Causes

| Stalls | Cause |
|---|---|
| The longest, of 3 to 4.6 s | All belonged to one user with a link of 2.5 Mbit/s and 20 times the mean activity. Its dozens of downloads advance by [progress requests](progress-rounds.md), which start after 1.5 s without progress. The successor waited those 1.5 s again, so the stall was the earlier wait, the restart and another wait |
| Hundreds of about 2.3 s, mostly requests | The successor fell behind its input. Its heap grew from nothing with a headroom of 8%, and the collector took 30% of its CPU time |
| The failed requests | Timeouts of 30 s at that user, and at one more with the same link and 11 times the mean activity. They start before the upgrade, and also occur without one |

## Changes

One user with 40 downloads on 2 Mbit/s, in virtual time, on 40 seeds (`TestUpgradeAddsLittleToTheStallsOfASaturatedUser`). Without a restart, the longest stall is 0.96 to 1.04 s.

| Change | Longest stall in an upgrade: median | worst |
|---|---|---|
| None | 2.02 s | 2.38 s |
| The successor's progress requests are due at once | 1.20 s | 1.30 s |
| The announcement carries a request of each waiting flow | 1.38 s | 1.54 s |
| Both | 1.09 s | 1.29 s |

The first change also shortens the gateway's timer of such a flow by 1.5 s. The sender's has run since before the restart anyway.

A headroom of 100% in a gateway's first 3 s lowered the collector's share from 30% to 7%. That is one run each of a full cell on eight shared cores, both invalid for their CPU use.
The last of the traced flows resumed after 1.5 and 2.3 s before, and after 1.1 and 1.2 s with it.

## Result

`lirra-fleet run scenarios/gateway-upgrade.toml --gateways 1 --workers 7 --seed SEED`, with 10 or 11 cores of an otherwise idle AMD EPYC machine per run, three runs at a time. Before is `26ae2b58`.
The builds alternated, and other changes lie between them. The control is the same file without its events, on either build. All 18 runs were valid, and no flow broke.
A stall counts in every window that it overlaps.

| Seed | Longest stall in seconds 35 to 55: before | now | control | In 55 to 75, after the crash: before | now | control |
|---|---|---|---|---|---|---|
| 106 | 2.6 | 2.3 | 2.0 | 2.2 | 2.1 | 2.4 |
| 107 | 5.3 | 2.7 | 2.9 | 3.2 | 2.9 | 1.9 |
| 201 | 3.0 | 1.9 | 2.2 | 2.4 | 3.4 | 4.3 |
| 202 | 3.3 | 2.6 | 2.6 | 2.7 | 2.4 | 2.8 |
| 203 | 3.0 | 1.9 | 1.8 | 2.5 | 2.3 | 3.7 |
| 204 | 4.7 | 2.1 | 2.2 | 3.6 | 2.4 | 2.5 |

**Both targets hold on all six seeds, and the restarts no longer show in the longest stall.** A run can still exceed 3 s, because the control does: its longest stall of the whole run is 2.4 to 4.3 s.
The probes' p99 in the 10 s after the upgrade fell from 2.0 to 2.8 s to 1.5 to 2.2 s, against 0.9 s in the control.

Only seed 107 fails requests: 0.036% before and now, and 0.031% in the control. **No restart can bring that seed to zero.**

## The table's cost

The same scenario without events at scale 0.75, seconds 25 to 55, on `0dc8be86`, beside a build whose `openTable` returns nil. Both ran at once on eight cores each, and swapped cores between runs.
In 12 pairs, the table lowered the goodput per core by **1.8%**, with a standard error of 0.3 points. Single pairs gave 0.0 to 3.9%, and the limit is 3%.
21 of the 24 runs were invalid. Their CPU use was at most 67%, so I infer the harness's lag, which I did not print. The one valid pair gave 0.0%.

## The other findings of the independent check

| Finding | Result |
|---|---|
| A step of the wall clock changed a lease's age at the next restart | Fixed. The main process passes on the machine's start on its own clock. A field in the table would have changed its layout, and a variable does not |
| A gateway hangs for 4.5 s and then crashes | It no longer occurs: the finder's script breaks 0 of 144 flows instead of 10, and 1,411 simulated seeds pass. The finding precedes the fix of the resumption's deadline, which I take for the cause |
| An outage overlaps a restart | No failure in 1,136 seeds. An overlap with a sender's pause did fail: [overlap-1](bugs/overlap-1.md) |
| Restarts exceed a dropper's probe budget | Fixed. Each restart made a revalidation probe due. 60 of 60 seeds failed. Keeping the schedule while a path is healthy left 12, because the restart revives the healthy paths in the same loop. With a second loop, none of 100 fails |
| Restarts evict honest relays on a saturated host | Misattributed. Of the two runs that it cites, one had no restart and the other only pauses. A simulation with restarts and every process starved evicts none in 95 seeds |
| An upload stalls in the connection to its origin | Open, with a test: [origin-1](bugs/origin-1.md) |

## Wrong guesses

- The earlier entry blamed CPU time or the TCP connections for the longest stalls. No stall that I read had any time in the origin's connection, and CPU time explains only the shorter ones.
- My first test of the probe budget passed without the fix. The common check counts only what a relay drops, and the excess is in the probes that it forwards.
- The run of seed 106 that stalled for 6.3 s did not recur in three runs, so its cause is inferred from seed 107.

## Real kills

At `90de4db2`, four simultaneous runs of `TestFlowsSurviveCrashesAndUpgrades` with `-restart-count 280` made 1,064 crashes and 112 upgrades. They verified 88,685 flows and 1.5 GB without a failure, and the longest pause was 1.3 s.
An earlier single run of 1,120 restarts gave no verdict: I had allowed it 25 minutes, and it was still restarting.
