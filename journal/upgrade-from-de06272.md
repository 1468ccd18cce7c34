# What changed for users of `de06272`

A model that wrote none of the code asked what the new protocols and the gateway's three processes have broken. It used real processes on four cores, at `88884f97` and later commits.

## The testers' scripts

Earlier testers left 151 scripts, one per bug, and 18 cases on emulated links. At `88884f97`, 13 scripts failed or could not run, and one did not end.

| Scripts | Class |
|---|---|
| field-14, operator-21, stream-15 | They also fail at `de06272` |
| Seven of the guards, history-5 and leads-1 | They read or write the old wire. All hold with the masks and the new frames, at the same limits |
| api-12 | The host lacked socat. It holds on both releases |
| stream-13 | A regression of degree, below |

**Three further scripts passed without testing anything**, because they paused the gateway's main process, which no longer serves. With `serving_pid`, two hold.
The third, stream-11, fails as it does at `de06272`. The mock user now exits unless the gateway answers its packets, so that the next change of the wire cannot pass unnoticed.

A later run of the adapted set and six further scripts had the four old failures, and one of `requests-beside-tcp`: a p99 of 1.40 s, where half of cubic's 2.30 s is allowed.
That reference varies. Eight runs of each program, side by side, gave 1.02 to 1.42 s at `de06272` and 1.04 to 1.45 s now, and cubic 2.7 to 3.4 s. The case is unchanged.

### Blocked uploads drain more slowly

The script starts 1,000 uploads to an origin that reads nothing, and opens further flows 15 s later. It failed 2 of 16 runs, and 0 of 10 at `de06272`.
The refusals are the sender's own, which applies while over 200 flows wait. The gateway discards what exceeds the user's memory, and the sender takes that for loss, as [before](bugs/stream-13.md).
In some runs the paths then stay near their least window until the uploads have filled theirs.

| Program | Runs that still sent after 25 s | Rate in that state (kB/s) |
|---|---|---|
| `de06272` | 0 of 6 | 550 to 700 |
| `281441b` | 1 of 4 | 350 to 460 |
| `386328f9` | 1 of 4 | 310 to 370 |
| `13870051` | 3 of 6 | 290 to 420 |
| A later commit without the doubt of [partial droppers](partial-droppers.md) | 3 of 4 | 210 to 850 |

We suspected that doubt, wrongly. The state is bistable, and these few runs do not name one commit. Eight seeds in virtual time drained no slower than at `de06272`. This is not fixed.

## The upgrade

Three directories, two gateways, 16 relays and three senders of `de06272` ran under load, with 3,011 users, revocations, issuers, a ban, a flow log and rotated root and policy keys.
They were upgraded in the changelog's order, changed, upgraded in place, and restarted from empty disks and from the old backups. After each stage, 15 to 22 invitations had the right result,
and keys, limits, usage counts and the flow log were intact. So they were with one directory and SIGKILL, and from `eb34efd`. No response had a wrong byte.

| Finding | Result |
|---|---|
| An old sender reported a new invitation's relay list as "a wrong or extra character" | Fixed: such an invitation has version 3, which the old sender names as too new |
| In the changelog's order, no user is served between the last gateway's upgrade and the first relays' | The step now keeps one old gateway. Old nodes kept working while a checkpoint, a region, release notices and a root rotation were published |
| `pull` of `eb34efd` says that an upgraded directory accepts none of its keys | Not fixed. That of `de06272` asks for an upgrade |
| A gateway without `/proc` no longer starts | An upgrade step. It serves in 17 other restricted environments |
| An old `lirra connect` without a running sender reports only "gateway unreachable" | It prints no lookup's error, so no answer of the directory can change that |

The 91 checks of the old manual's commands pass. No flag or metric is gone, and of the status keys only `Headroom`, as the changelog says.

## Comparisons

These are single runs, side by side with `de06272`.

| Load | Result |
|---|---|
| 14 links: thin uplinks, TCP, loss, fades, jitter, reordering, a small MTU, outages | Goodput within 2%, and 3 times as high with jitter. No failed request |
| Four schedules of random faults, 7,098 flows | No wrong byte, truncation or overcount. One reported reset was the checker's: the origin accepted a connection 0.1 ms after the end of a killed main process |
| 24 restarts of users' NATs | 1 honest relay evicted, against 17. One schedule had suggested the opposite, with 3 against 0 |
| Uplinks of 64 kbit/s that uploads saturate, two seeds, on saturated cores | Downloads 19% lower, uploads 31% higher; 3 broken flows on both |
