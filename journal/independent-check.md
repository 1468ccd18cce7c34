# The independent check

A model that did not write the system wrote `lirra-audit` (`docs/audit.md`). The runs were on a 32-core machine that was busy with other jobs.

## The first run passed, wrongly

It reported no violation in 5,053 flows. Its table and logs showed three gaps in the audit itself:

- Gateways with "old" state read the new manifest through `--manifest`. That file is now a fixed copy of the first one.
- Stalls during relay faults lasted as long as the faults, 4 s. One of those faults now lasts 12 s.
- Any refusal of a flow that started within 10 s of a gateway's failure was excused, which hid failovers of up to 25 s. The `failover` rule now bounds them.

## Violations

| Observation | Cause | Fix | Test |
|---|---|---|---|
| 56 refusals while recovered relays stood idle; in virtual time, broken flows | A relay that had only paused stayed in quarantine for 30 s, even with no other left | A depleted window of a small cell looks up every 2 to 3 s, and retries silent relays after 1 s, doubling | `TestRecoveredRelaysReplaceTheLastOnes` |
| A revoked user had 62 flows after the deadline | A gateway with an old disk answered handshakes during a directory outage | It answers none before it has a directory's manifest | `TestRestartedGatewayAwaitsDirectory` |
| New flows 10 to 25 s after a gateway failed; the longest ran into the next fault | The other gateway had just returned, without relays. They arrive after 8 s, and by then lookups had backed off | The sender polls an empty standby cell from 4 to 12 s after the failure | `TestFailoverToAnEmptyCell` |
| One stall of 10.04 s | The response had waited 1 s at the gateway before the 9 s timeout began | A timeout of 8.5 s | `TestDelayedResponseCountsTowardTheStall` |

No run had a wrong byte, a silent truncation or an early confirmation. The two full runs after the fixes had no violation in 5,174 and 5,269 flows.
Their longest stall was 8.69 s. Failover took at most 2.8 s to a cell with relays, and 7.7 to 8.3 s to an empty one.

## Fixes that failed

- Sparing every relay with the verdict "dead" readmitted a size-selective blackhole that had that verdict (seed 60 of `TestRandomFaults`).
  A relay is now spared only if it detached or the sender itself heard nothing from it.
- Polling for the first 8 s of the standby's own search still gave 10.1 and 10.5 s. The polls now follow the failed gateway's timeline.
- A poll can find only the first relay to arrive, and 8 s of waiting flows then overload it. The next lookup now follows within 0.75 s.

## Remaining limits

- A gateway that restarts during a directory outage serves nobody. If it and the first directory to answer both have old disks, it serves revoked users until another directory answers.
- The 8.5 s timeout covers a response that had waited up to 1.5 s, of which the sender had received nothing. A longer wait just before the gateway's failure would exceed 10 s.
- Seed 1691 of `TestRandomFaults`, one of 1,200 new seeds, failed with and without the quarantine fix: after an 11 s outage of the user's link,
  a blackhole got a full-size packet 16.3 s after its first drop. Eviction is suspended during an outage.

## Repeat after the last tuning

A run at `930d5ab` kept the five promises but had 15 refusals, 10 s into a failover to an empty cell. A new session that starts with all waiting
flows and few relays can look overloaded. In its first 4 s a session now refuses only beyond 192 waiting flows.

## A false report of the `failover` rule

The run at `e0530b8` reported one client without a new flow 10 s after a gateway's 5 s pause. Its record, in seconds from the pause:

| Time | Event |
|---|---|
| 2.75 to 6.96 | The client's new flows connect through the second gateway |
| 7.04 | The second gateway is killed |
| 10.20 | Flows opened from 7.64 on connect through the first gateway, 3.2 s after that kill |

Both failovers were in time, so the rule was wrong. It skipped every flow whose gateway had another outage before the deadline. That discarded the
connections which proved the first failover, and charged the wait for the second failover to the first fault.

Another outage now only excuses a flow that waits. The set of waiting flows and the deadline are unchanged, so a report disappears only if the client
did connect in time. We rejected excusing every wait after a later fault: that would pass a client that never failed over.

The 14 stored records were checked with both versions. Only this report differs; the 10 reports from before the failover fixes (five records) remain.
`TestFailoverWithConsecutiveGatewayFaults` has the false case, which fails with the old rule, and four true ones.

### Review of the changed rule

A reviewer who did not write `a698b17` found the new rule as strict as the promise requires.

- The conditions for a waiting flow and the 10 s deadline are the same. The only records that newly pass have a flow of the same client that
  started at least 1 s after the fault and connected by the deadline, which is what the rule demands. No limit, workload or fault schedule changed.
- Both versions were run again on the 14 records: 11 reports with the old rule, 10 with the new one. Only the record of `e0530b8` differs.
- With the old rule, two cases of the new test fail, each through a report against the timely first failover.

Both versions share two limits. One timely connection clears a client, whose other opens only `resolution` bounds, at 20 s. A waiting flow that
never reaches the origin has no known gateway, so any other gateway's outage before the deadline excuses it.

## Promises that the audit does not check

The same review compared the rules with the brief, `README.md` and `docs/guarantees.md`. Each of the five promises has a rule. The audit's list of
exceptions was incomplete, and `docs/audit.md` now has all that we found. Four rules are weaker than the documents: `resolution` (20 s against 19 s),
`stall` after a gateway's restart, `survival` for idle flows during a link outage, and `eviction`, which ignores small packets and sums over relays and users.

## Repeat at `757a619`

Two consecutive runs, the only ones at this commit, had no violation in 5,298 and 5,238 flows. The longest stalls were 8.70 and 8.68 s, and the
blackholes got no data packet after 15 s.

The longest opens, 16.1 s in both, revealed a regression that `availability` misses because it reports only refusals. After a sender's 12 s partition,
its first flow connected 7.57 and 7.53 s after the link returned. In four earlier records, that of `e0530b8` included, it took 0.12 to 0.32 s.
After an outage of one direction it still takes less than 1 s. In the first run the sender reported itself connected after 0.7 s.

The likely cause is the eviction budget: paths become restricted 6 s into the outage, and a large probe follows 13.5 s later, which is 7.5 s after
the link returns. Only this timing supports it. At that commit the regression was not fixed, and no rule reported it.

## Closing the gaps

A model that did not write the system added the rules `recovery` and `reset`, tightened `resolution`, `survival`, `eviction` and `coverage`, and appended ten phases.
The six earlier phases are unchanged. `recovery` reports 88 and 83 opens in the stored records of `757a619`, and none in four older records.
The unit test's "own gateway" case now restarts its gateway 3 s before the flow's reset, because its 10 s are what `reset` forbids.

| Violation at `8ef0ecc` or `1771867` | Evidence | After `a801911` |
|---|---|---|
| Opens wait after the user's link returns | 7.5 s after a 12 s outage and 3.5 s after a 16 s one, also if only inbound packets were lost. With random loss, also if only outbound ones were. Outages of 7, 25 and 59 s passed | At most 0.98 s |
| Idle flows break within 60 s | A 59.2 s partition reset all 8 idle flows of a sender without other traffic, 0.14 s after the link returned. The timeout ran from the last confirmation, which precedes the outage | None broke in five runs |

The idle flows of a busy sender survived, and so did the others in a second run. That is why the idle phases use both kinds of sender.
Full runs at `2eee142` and `086af61`, each with and without random loss, had no violation.

### Errors in the audit itself

- The first `fallback` phase tested nothing: its longest stall was 0.14 s, because earlier outages had left relays attached over TCP. After a restart of the senders it is 2.0 to 2.4 s.
- With 9 relays a cell, a window is the whole cell. The `window` phase starts 36 more.
- A revoked user's refused opens satisfied `coverage` for every later fault. They no longer count.
- A local rehearsal of a sender's power loss reported 4 truncated uploads. The client had been killed too, so its kernel sent a FIN in the middle of each upload,
  and Lirra delivered it as it must. Killing only the client reproduces the report. The client now keeps `SO_LINGER` at 0 while a flow is open, and the origin then sees a reset.
  The rule is unchanged. `test-changes.md` has the review of this change.

## Both runs at `95c57a7` failed

They ran one after the other, on two cores that a fleet run also used. Neither was repeated.

| Random loss | Flows | `recovery` | `availability` | `survival` | Other rules | Longest stall (s) |
|---|---|---|---|---|---|---|
| None | 13,010 | 132 | 4 | 0 | 0 | 9.30 |
| 1.5% | 13,939 | 313 | 33 | 26 | 0 | 9.30 |

- Without loss, two senders first connected 3.7 and 4.9 s after a 16 s outage. Four opens were refused as overloaded about 5 s after the next one.
- With loss, two recoveries took 5.2 and 5.6 s, and one sender made no connection in either 8 s interval between its three outages.
- With loss, flows of all three senders stalled when a third of the relays restarted, and broke. Each other third had had a fault in the preceding 7 s.

We guessed `maxRefillAge`, because the first connections came 19.8 and 21.0 s after the outage began. Two imitations in virtual time, with 20 seeds each, took at most 1.4 s.
`promise-bounds.md` has the causes of the late recovery.

A comparison of `docs/guarantees.md` with the code led to two constructed transport tests. An acknowledgment without flow notices extended a stall to 13.2 s,
and an open was refused after 19.095 s.

### After the fixes

At `aaccec7` those two tests give 8.5 and 18.995 s. One full run with loss and one without had no violation.

The broken flows were reproducible. Ten runs per commit of `--phases directory,relay --loss-per-mille 15`, side by side:

| Commit | Runs that violate `survival` and `availability` | Longest stall (s) |
|---|---|---|
| `95c57a7` | 9 | 9.42 |
| `aaccec7` | 0 | 4.40 |

## Failover to an empty cell under loss

Full runs: one with loss passed at `dda5c8a`. At `99abac9` the one with loss had a failover of 11.4 s, and the other passed. Both passed at `d174093`.

After two gateway faults all relays are in one cell, and they leave it only 7.2 to 8.6 s after the next fault. The sender had its new session at 8.05 s, but no delivering path for another 3.3 s.
We infer that its only relay lost a probation probe: polling stopped at the first relay. In virtual time, with a first relay that loses large probes and 250 ms of delay for the others' registrations,
12 of 60 seeds exceeded 10 s. With polling up to six relays, 2 did.

One of six runs of the gateway phase then took 10.7 s. A log of slow lookups showed a second cause: a lookup that takes over a second, as after a lost TCP segment, blocks the polls.
Thirty runs per commit, 12 at a time on four cores of a machine with a load average near 80:

| Commit | Runs with a failover above 10 s | Longest (s) | Other violations |
|---|---|---|---|
| `d174093` | 8 | 27.0; the next 10.8 | None |
| `ccf35ff`, which polls beside an overdue lookup | 3 | 10.07 | `availability` in 2 runs, and `stall` in one of those |

- In the 27 s, a new session had no delivering path for the 6 s until its gateway failed too. We did not find out why.
- The refusals came about 8 s after a failover, with the SOCKS5 code of overload. We did not establish that the new cell was overloaded.
- The stall of 10.5 s is the rule's error. The client waited for an EOF that invariant 1 withholds, and its upload had progressed 7.7 s before the reset. The rule is unchanged.

Not tried: a relay's `failoverTimeout` of less than 8 s, which is what leaves so little slack.

## Refusals after a short outage

At `ccf35ff` the full run with loss passed, and the one without failed `availability`. It was not repeated. After 7 s without inbound packets, one sender connected its waiting flows at once,
but most of them finished only 6 to 7 s later. Seven opens were refused just before that, 13 s after the outage began.

That fits the session's rationing of new flows, with most paths still waiting for a large probe. The records have no path states, so both are guesses. Not fixed.
We also suspected the backoff of probes behind a shared queue. But ten simulated outages of 7 s, with dropped or buffered inbound packets, left the sender's paths healthy a second later.

## NAT, TCP and combined faults

A model that did not write the system added `--nat`, `--http`, `--block-udp` and five phases. No rule or earlier phase changed, except that relays listen on all
addresses and a filter also covers a node's second address. It also wrote the fixes marked *, which therefore had no independent review.
Up to ten audits shared five cores of a busy machine.

| Combination, at `af47f98` unless noted | Observation | Result |
|---|---|---|
| A 5 s pause of the sender and a new address | Flows broke. Buffered acknowledgments looked like a round trip of 5 s | Fixed in `0f24d2f`; three runs then passed |
| A new address, or a 25 s outage, while on TCP | Stalls of 4 to 5.5 s; opens 3.3 s after the link's return | [Fixed](tcp-fallback.md#a-stale-connection)* |
| Repeated changes of address or protocol | Honest relays were evicted as blackholes. We infer that this emptied the window of a sender whose idle flows then broke in a 12 s outage | Fixed*, below |
| UDP fails three times in 14 s, with loss, at `45f85aa` | Refusals and broken flows | Fixed*, below |
| Every relay gets a new address | The window kept the old addresses, and flows broke | Fixed in `8e0fea0` |
| A gateway dies during a directory outage | No failover until a directory returns | Now a documented limit |
| A symmetric NAT, two public relays and a link outage | Idle flows broke (`HasRunOut`) | The same |
| A gateway restarts during a 16 s link outage, at `c238e09` | New flows about 4 s after the link's return; over 3 s on 15 of 40 simulated seeds | The same: the wait keeps promise 4 |
| An outage 70 ms into a download | A stall of 12.5 s. The sender took the flow for idle, probably because the gateway had drained the origin's socket | The documented pending push. The rule still reports it |

Single runs had no violation in: a drain during a directory outage; the drain timeout; flushed NATs; a gateway that loses only UDP; the gateway and sender
phases with one directory down; and, without NAT, a gateway's pause, drain or death during overload.

### Recovery after a change of address

| Change | Seeds with an eviction after five changes, 8 s apart |
|---|---|
| None | 39 of 40 |
| Renew stale attachments when a rescue ends | 24 of 40. A new member can deliver at once, and then no rescue starts |
| When one attachment moves, renew the unhealthy ones | 12 of 40. An idle path still looks healthy |
| Renew all others (kept) | 3 of 200. In those the first move comes just before the verdict |
| Also refill the budget of receipt requests | 6 of 300, so it was removed |

The refusals in `flapping` came from the session's rationing. Exempting 4 s after an outage did not help: one of four runs still refused 18 opens and broke 2 flows.
The cause was the budget of probe rounds, which let paths return at one per second. A move during an outage now refills it. In virtual time, an upload
across 16 changes delivers 58 to 86 MB instead of 40 to 49 (30 seeds). Three simultaneous runs per version, of six `flapping` phases with loss, with a variant that also refilled at a link's return:

| | Refusals | Broken flows | Opens above 3 s |
|---|---|---|---|
| Before | 12, 30, 3 | 0, 0, 6 | 0, 0, 9 |
| After | 0 | 0 | 0, 2, 0 |

### Reports that the promises do not support

- `recovery` applies its 3 s to opens that wait for the *next* UDP failure's fallback. With loss that took up to 3.44 s.
- With `--nat`, overload gave 63 and 6 reports of `stall` in two runs. All were withheld EOFs of uploads that progressed. That is why no phase adds a fault to overload.
- With `--nat`, one full run refused 11 opens 4 s after a 25 s outage. The sender had three usable relays of 4 Mbit/s, which another user shared, and 9 s of waiting flows. We take that for real overload.

### Errors in the audit itself

- Relays that listened on a fixed address never returned from an address change.
- With half of the relays behind NATs, a cell had two public ones. After that run failed, the share became a third, and the failure a documented limit.
- A phase that ended by restarting a client stopped it before it could handle SIGTERM.

### Full runs

Four simultaneous runs had the product code of `16a1dc1`. The default one, the one with loss and the one with `--nat --http` had no violation. The first had a stall of 9.96 s among the flows of the overload.

With `--block-udp`, the second fault of `window` broke 8 flows, refused 31 opens and gave 3 stalls of up to 12.7 s. A sender on TCP counts as symmetric, so it took a batch of 12 or more
for a sample of a large cell, and kept the first fault's relays in quarantine. We inferred that from the window's size, and a simulation of it failed on 18 of 20 seeds.
A rescue's batch without an admissible relay now counts as a whole cell*. No seed then failed, and two runs of that phase passed. The full run was not repeated.

## TUN, slow links and bad disks

At `b7c49d5` the four runs of that time had no violation in 68,866 flows. The extended audit then found three defects in new code:

| Finding | Cause | Afterwards |
|---|---|---|
| Through TUN, two uploads stalled for over 10 s after a slow open | The late SYN-ACK raised the kernel's retransmission timeout to 21 s | Fixed in `e6350c2` |
| A download was not broken during an outage of 25 s | Inferred from the code: a repair symbol was marked as the message's tail | Fixed in `f399b69`; not seen again |
| A relay that drops only large packets got 10,358 bytes from one user in 30 s, against 8,611 | Repeated small probes | At most 5,533 bytes in six phases |

## The reports on slow links and under loss

Full runs at `3eadf41` with 1.5% loss, with blocked UDP, and with `--slow-links --tun --nat` had no violation in 56,487 flows. The run with `--slow-links` had 24 reports.
None of the product's faults below is fixed.

| Reports | Mechanism | Reproduction with `--slow-links` |
|---|---|---|
| 6 `resolution` | Downloads still progress at the client's 90 s. The session gets 15 to 30% of the link beside the kernel's BBR, little more than the steady load | `--phases overload`: 14 and 37 reports; 22 and 64 with one more phase |
| 8 `recovery` | Two followed a change of address: the outage started after 1.5 s, and the session then sent nothing for 1.6 s. We infer that it waited for the second reconnect round. Two waited 3.3 s for the TCP fallback. We did not read the others | `--phases overload,address` |
| 6 `survival` | All 13 relays of a window died, in a cell of 22. The window attached no other in 6.5 s, while the standby's grew to 24 members. The cause is unknown | None: two runs of `--phases no-gateway,window` passed |
| 3 `stall` | The audit's error, below | |
| 1 `coverage` | No data reached the three blackholes | |

A trace of `AccessLink` showed about one overflow a second, because BBR ignores loss. Each lowers the estimated capacity, and only a measurement every 2 s raises it.
The estimate often stayed at 400 to 600 of 1,000 kB/s, and 30% of the time went to measurements, which lower the rate by up to a third.
In the same run a sender evicted 7 of its 10 relays as blackholes within 35 s, although all were honest. No rule reports that.

We first suspected the revalidation budget for the late recoveries, because the earlier ones had followed an outage of 25 s. Seven `recovery` phases alone had no such report.

### A withheld EOF is not a stall

`confirmation` forbids an EOF before the upload's end, and `stall` reported the wait for that EOF, so no system could pass both with an upload of over 10 s.
The wait now starts at the upload's last progress. That applies only if both ends have half-closed and the client has the whole download. Each gap of the upload is still limited to 10 s.
The unit test has the newly passing case and five neighbors that must fail. The stored record's three reports disappear, and its longest stall falls from 14.01 to 9.30 s.
This change has had no independent review.

We kept `resolution` for flows that progress, and `recovery` after a change of address. Both are stricter than the promises, and both found real slowness.

### Power loss on one machine

Power loss had run only on a cluster, at `95c57a7`. The phase `power-loss` puts state directories on ext4 images, partitions the node, kills it, and shuts its file system down without flushing the journal.
Its first run failed with I/O errors after the remount, because other nodes' mount namespaces kept the stopped file system alive. It now mounts a copy of the image.

### Partial runs at `81d8040`

Six of seven runs had no violation in 30,745 flows. The one with slow links had 22 reports of `resolution`, all for flows that started within 10 s of the overload's start, and one of `stall`.

That flow connected 2.8 s before an outage and was reset after 11.02 s. The origin never got its whole header. The reset came 8.5 s after a moment just before the outage, which fits a progress round
that delivered a few bytes of the header. The origin records no partial header, so we could neither confirm nor exclude a violation. The rule is unchanged.

A run at `0fc4b60` reported 12.66 s for an origin's reset that was pending when the user's link failed. The client got it 0.7 s after the link's return, which the guarantees allow for a push. The rule still reports it.

## Files and commands of `327d0ea`

The old binary created a network, node keys, three invitations, a revocation, a relay's usage count and the state of `lirra up`, and ran with its example configuration.
`81d8040` then ran 85 checks on that state: every role, the operator's procedures, both proxies, `connect`, `status`, and the presence of every old flag. Keys were unchanged, and the usage count continued.

81 checks passed. The other four expected the word "revoked" in the refusal of a revoked user, which neither version prints. We repeated one of them, for the old revocation:
it is refused with "credential rejected" and gets no byte. The two for new revocations were not repeated; the phase `rollback` covers such a revocation.
No JSON key of `status` or `network show` was missing. Six runtime metrics are gone, as the changelog says. Docker, systemd and `ssh` were not run.

## Earlier series

### Repeated gateway faults

In the `gateway` phase all relays end up in one cell, so a failover must wait up to 6 s for them to move. `--phases gateway --loss-per-mille 15` gave these results on a shared 32-core machine:

| Commit | Runs | At a time | Median of the runs' longest failovers (s) | Longest (s) | Runs with a violation |
|---|---|---|---|---|---|
| `810ebe7` | 28 | 4 on six cores | 6.2 | 7.52 | 0 |
| `b09856b` | 36 | 12 on four cores | 7.1 | 8.00 | 0 |
| `af47f98` | 36 | 12 on four cores | 7.2 | 9.07 | **3 of `availability`** |

Twelve runs leave four cores no idle time. A gateway with fewer than 64 relays then takes their scheduling delay for congestion, lowers their rates, and can refuse opens after a failover.

### Power loss

At `95c57a7` on seven one-core machines, the directory, each of two gateways, each half of 24 relays and three senders lost power in turn, with unsynced writes discarded.
Each restarted from its disk. The 2,754 flows had no violation; 12 broke visibly with their gateway, and the longest stall was 7.25 s. Every key and manifest kept its checksum, and no sampled usage count fell.
A sender's clients die with it, so those flows are checked only at the origin.

## After the restarts and the masks

A tester who wrote none of the code recorded what clients sent and received on real processes under faults, and checked it against the promises. These findings are open, and none has a test in the repository.

| Finding | Seen |
|---|---|
| All relays of a small cell restart within 2 s at new ports. The lookups in that time list the old addresses, and the next comes too late, also at a round trip of 20 ms | 2 to 3% of a run's flows; 1 to 2% at `281441b` |
| A gateway's keeper stays stopped while its serving process ends. The flows are reset and the gateway exits, but the keeper holds the ports, the lock and the origins' sockets | Once, on purpose |
| With `--tun`, the origin sees one more empty connection after an open was refused as unreachable | 13 opens in one run |
| A busy flow is reset when the user's address changes at a round trip of 2 s | 2 of 825 flows |
| A gateway that restarts every few seconds lets a relay that drops large packets get probes beyond its budget, because each new session starts without a healthy path | Up to 4 kB in a minute, for 3 of 14 pairs at round trips of 0.4 and 0.9 s |
| After a restart of a gateway whose relays are overloaded, senders evict honest relays | 7 and 29 evictions among 30 users; no flow broke |
| An upload waited 18 s behind a congested gateway link, probably in the retransmission timeout of the connection to its origin | Once. The guarantees exempt only that connection's other direction, and stay as they are |
| Beside several users with a queue of 20 ms on their own links, a fast user of a small gateway gets 83 to 93% of its link instead of 93% | Virtual time, two seeds |

## After sessions came to survive a restart

A tester who wrote none of the code read the restart's keys, records and resumption, and then recorded what applications and origins sent and received on real processes.
Each host had its own network namespace behind an emulated link. The 76 stored runs have 37,079 flows, 393 crashes of a serving process and 160 upgrades, on commits from `f1e7f537` to `ada9333d`.
**None had a wrong byte, an EOF before the last byte, a second connect with bytes, an overcount or a stall beyond the bound.** The uniqueness of nonces was checked only by reading.

| Subject | Faults |
|---|---|
| Restarts | Up to four kills within 2 s; kills during an upgrade and during a sender's start; a stopped, replaced or simultaneously killed keeper; 1 to 4 loops after an upgrade; 30% of the datagrams repeated up to 12 s later |
| Beside restarts | Blocked readers, half-closes, `--user-rate`, 16 MiB of buffers, two relays, NATs, the TCP fallback, droppers, new addresses, UDP associations and a revocation |
| Holds | Outages of 4 to 30 s in either direction, during a sudden delay of up to 2 s, behind a queue of 5 s and behind a gateway's bottleneck; pushes while the gateway is cut off |
| Port mapping | A mock UPnP router with a symmetric NAT, with and without `--tun`. The mapping was deleted at exit, and its port answered none of 1,536 random datagrams. PCP and NAT-PMP were not run |
| New users | 60 users started within 2 s on four relays of 2 Mbit/s. No first open waited over 0.1 s |

### Fixed

Both faults were also in `386328f9`. The deadline of a resuming flow was a copy of the watermark's timer, without that timer's exception for the user's own outage.

| Finding | Before | After |
|---|---|---|
| A sender that was paused during a restart reset its idle flows as it continued, because the notice preceded the pause's accounting | 3 of 12 users | None of 12, in two runs |
| An outage of the user's link between the notice and the answer reset idle flows after 9.4 s | 1 to 4 of 12 users in three runs; 8 at `386328f9` in one | 1 and 0 users in two repetitions of the worst run, and none in three other runs |

### Open

| Finding | Seen |
|---|---|
| A relay that drops 35% of the large packets in one direction keeps some traffic, probably because deliveries in the other direction end the doubt | 20 to 50 full packets per 10 s from the busiest user, for a minute |
| Each restart gives a relay without a lease one more small probe and echo. With a restart every 1.5 s, that exceeds the allowance | By 1 kB in a minute, for 2 of 23 pairs. Not with a restart every 5 to 12 s |
| An outage of the user's link that overlaps a pause of the sender or a sudden delay can reset idle flows | One user in 3 of 12 such runs, two of them at a round trip of 1 s. `386328f9` does so too |
| A gateway that hangs for 4.5 s and then crashes resets the flows of users with a round trip of 1 s | 2 of 2 users; 1 of 2 at `386328f9` |
| A restart of all relays at new ports moves users to another gateway | 14 and 24 moves among 30 users, with 3 and 1 resets in 1,300 flows; 10 moves and 4 resets at `386328f9` |
| Senders evicted honest relays while the test's cores were saturated | 2 and 12 evictions; 0 and 1 in the repetitions with idle cores |
| With a default route that has no router, a sender sends its PCP request to its own host | Once. The request fails, and nothing else follows from it |

### Reports that were no violations

- A half-closed client read EOF although its upload was lost. The origin's FIN had reached its kernel before its own half-close, which the guarantees exempt.
- Of three partial runs of `lirra-audit` with 18,014 flows, one reported a stall of 25 s. The origin reset its connection 1 ms after its write, and the user's link failed at that moment.
  The client had one write of 32 KiB and exactly 15 segments, so we infer that the origin's kernel had discarded the rest, and only the reset was pending. That is a push during the user's own outage.
  The rule takes a flow for idle only at a multiple of the write size. It is unchanged, and the run was not repeated.

## After the spare gateways

A tester who wrote none of the code took the promises from the brief, `README.md` and `docs/guarantees.md`, and checked them against records of real processes.
Each host had its own network namespace behind an emulated link. The 76 recorded runs have 86,527 flows, on commits from `ad50dcf3` to `8b5aa657`. Their cores were often saturated. "Before" is `88884f97`.
**Neither they nor six whole audits had a wrong byte, an EOF before the last byte, a second connect with bytes or a stall beyond the bound.**

| Promise | Check | Result |
|---|---|---|
| Only the far end confirms | 96,598 samples of a sender's delivered count, against the origins' kernels | No overcount |
| In order, exactly once | Every byte, and the origins' connections | Holds |
| Complete or reported broken | Both ends' endings | Holds |
| A stall of at most 10 s | Every wait for written bytes | At most 9.34 s, and 9.44 s in the audits |
| No traffic to a blackhole after 15 s | Each datagram, for 286 pairs of a user and a dropping relay | Holds for data if the relay keeps dropping. Bursts and two signals exceed it |
| Overload drops nothing accepted | Each reset needs a documented cause | Some resets near a round trip of 3 s |
| Failover, revocation, old and empty disks | The audit's rules, and a request per user and second | One slow failover, to spare gateways |

| Subject | Faults |
|---|---|
| Every role | Kills, pauses and cuts, and restarts with old and empty disks, at random and in the audit's phases. The gateway's serving and main process were paused and killed separately |
| Spare gateways | Six gateways with 36 relays: additions, drains, a rolling restart, kills of one to all, upgrades and crashes, also without directories and with all traffic between the gateways blocked |
| Restarts | Beside slow and blocked readers, half-closes, 16 MiB of buffers and blackholes |
| Queues | Up to 7 s in front of senders, and 4 to 13 s in front of a few or half of the relays |
| Directories | 24 users start within a second at two lookups per second. In the run that we timed, each refusal took at most 1.1 s. The last user was served after 26 to 46 s |

### Fixed

`afdf7137` closed the paths of relays whose heartbeats wait for over 2 s, unless most relays share that delay. Users on TCP or behind a symmetric NAT can use only the public relays, which may be a minority.
`a34fbfa5` reverts it. The table gives the reset flows per run of about 730, in a cell of 36 relays with three public ones.

| The public relays, twice for 20 s | Before | With the rule | Without it |
|---|---|---|---|
| Are 2.2 s late | 0, 2, 0, 0, 0, 2 | 26, 29 | 5, 5, 1, 0, 1, 11 |
| Share a link that falls from 20 to 0.3 Mbit/s | 14 | 34 | 1 |

### Open

| Finding | Seen |
|---|---|
| Users on TCP still lose flows when all public relays become 2.2 s late | The first row above: 23 against 4 before. We found no cause for the difference |
| Gateways that lose their relays but reach the directories keep the spare ones waiting. They count their silent relays as supply for 20 s | New flows after 31 s in two runs with all four serving gateways cut off, and after 21 s with three. Before, 6 s. After a kill of all four it takes 8 s, and 16 s without directories |
| A gateway that hangs for up to 3.5 s and then crashes resets flows on full links of 128 kbit/s upstream with a round trip from 0.8 s | 20 and 22 of 448 flows; 31 before. Restarts every 0.5 to 3 s reset 73, from 0.4 s on. Single restarts reset 5 in one of four runs, on saturated cores |
| A restart during a sudden delay of up to 2.7 s resets a flow | 1 and 5 of 728; 1 before |
| With 14 of 16 relays 2.5 s late and the other two blackholes, flows are reset | 16 of 733; 13 before |
| A relay that drops for 2 s of every 5 s keeps its traffic, although ten honest relays have room | Up to 600 kB from one user after the 15 s; 530 kB before |
| The eviction budget omits a symmetric sender's traversal, and the fallback's test of 1,200 bytes | In captures of `--phases no-gateway,eviction`: 27 and 37 kB with `--nat`, and 2.4 kB over the bucket with loss. Before, up to 82 and 4.9 kB |
| Without a directory, a gateway's status repeats its last report. After an upgrade it shows no relays and a weight of 0 | Once, until the directories returned |
| On a host without idle cores, cells of under ten relays fell from 36 to 0.5 Mbit/s of capacity ([known-39](bugs/known-39.md)) | Two runs, four at a time on two cores. Neither repetition on five cores did |

Senders also evicted honest relays that were behind a queue of seconds, and a few others on busy cores.

### The audit

[The audit's page](../docs/audit.md#results) has the six whole runs, at `a864d761`. The later commits revert the rule above, and change the credit after a suspend, a sender's traversals and a write buffer.
At `8b5aa657`, `--nat --phases sender,roaming` had no violation. Three runs of `--nat --http --phases no-gateway,eviction,window` had 16 reports of `survival` in one, and reports of `eviction` in the other two. Before, all three had reports of `eviction` and none of `survival`.
In that run and in the whole one, the killed window held all 23 relays of the cell that the sender could reach, because the others were behind symmetric NATs.

### The testers' scripts

170 of 175 hold at `a34fbfa5`, and 170 at `8b5aa657`. Four fail in both, as at `de06272`: field-14, operator-21, stream-11 and stream-15. The fifth was stream-13 in the first run.
In the second it was the goodput through poor relays, with 0.57 of cubic's against a limit of 0.7, on saturated cores. Three further runs per commit, side by side on freer cores, gave 0.80 to 0.90 and 0.84 to 0.88.

### Reports that were no violations

- One relay seemed to get 91 kB after the 15 s. It had restarted with a new key, so the emulator unmasked its packets wrongly and dropped only some. The emulator now reloads the key, and the same schedule has no report.
- A sender with an empty disk opened its port 7.6 s after its start, while the directories were down or paused.
- A sender that restarted while two of three directories were paused used another gateway for one second.
- UDP became blocked at a round trip of 1.2 s with 5% of loss, which reset 15 flows, and 14 before. That is near the limit of known-17.
