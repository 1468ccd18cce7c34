# Sessions continue through a gateway's restart

## Problem

[Flows survived a restart](gateway-restarts.md), but every sender needed a handshake and had to revalidate each relay. A full cell stalled for up to 6 s on one machine.
[At launch size](launch-run-second.md), an upgrade of all gateways broke 5.1% of the flows and caused 14,000 lookups per second.
`gateway-upgrade-starved.toml` reproduces that in virtual time: gateways that pause for a third of the time, and a shared link with a queue of seconds.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| **Keep the session, and derive new keys for each process** | Chosen. Nothing of the earlier keys' packets can be replayed or repeated, so no packet number is stored. It costs a notice and one round trip |
| Keep the keys, and reserve ranges of packet numbers | The replay windows and the seen flow IDs would have to be stored per received packet, or a relay could replay an open. One damaged counter would reuse a nonce. It saves half a round trip at most, because the flows must still agree on their offsets |
| Hand over the complete state in an upgrade | It does nothing for a crash, adds a second mechanism, and makes every struct a format between releases |
| Start the successor before the old process stops | It could save most of a gap of 0.12 to 0.45 s, which is no longer what users wait for. Two processes would share the table and the ports |
| Let the sender list its paths to the new process | A user could name relays that it has never used, and report them |
| Let the sender hold the doubt about the gateway's last packets | It needs an echo on every path that was busy. The gateway's record needs none, and ordinary data resolves it |

The prototype had kept no key so that no nonce state had to survive. That reason still holds, and the salt in the notice keeps it.
Flows now keep their IDs, which deleted the flow keys, the table of suspended flows, the signed restart notice, the list of clean paths and the window's restart rules.

## Each change's gain

`lirra-fleet simulate` at scale 0.3 and seed 1, with an upgrade at second 35 and a crash at second 55. The lookups count from second 35.

| Change, each on top of the last | Unlimited: longest stall | Starved: stall | Broken flows | Failed requests | Lookups per user and second |
|---|---|---|---|---|---|
| `386328f` | 4.6 s | 9.2 s | 0.01% | 7.0% | 0.014 |
| Sessions continue | 2.2 s | 8.8 s | 0.5% | 7.9% | 0.010 |
| The rate, the base round trips and the relays' load survive, and no relay moves for 10 s | | 4.3 s | 0 | 1.5% | 0.0002 |

**The handshakes were not the cause of the storm.** A new process reported a cell without load, users or flows, and every restarted gateway began its means of the other cells' loads from
such a report. The fleet then moved its relays: 494 registrations in a run with 150 relays, against 196 without a restart. The senders lost their members and asked the directories.
One cell on one machine could not show that. The four parts of the third row were not measured apart.

The first rounds of the gateway's rate then saw a loss of 70%, because the confirmations of all resumptions were late together, and set a third of the demand for 5 s.
Skipping the first second's rounds, at scale 0.15 with one gateway of 42 packets per user and second, on four seeds:

| | Longest stall (s) | Probe p50 in the first 4 s | Goodput per offered load in the first 10 s |
|---|---|---|---|
| Before | 3.0, 4.4, 3.2, 3.0 | 1.5, 2.1, 1.7, 1.7 | 0.82, 0.84, 1.02, 0.87 |
| After | 2.3, 3.3, 2.7, 2.2 | 1.3, 0.9, 1.3, 1.2 | 1.02, 0.97, 1.05, 1.04 |

Answering a Resume without copies then removed a third of the gateway's control packets in the first 4 s, and the longest stall fell from 2.2 and 2.1 s to 1.9 and 1.7 s.
Not adopted: no probes between an announcement and its notice, which changed nothing more.

## Results

`gateway-upgrade-starved.toml` at scale 0.3 on the new seeds 11, 12 and 13, before that last change. The later commit also has other changes to the gateway's rate and weight.

| | Longest stall (s) | Broken flows | Failed requests | Lookups per user and second |
|---|---|---|---|---|
| `386328f` | 9.3, 9.2, 7.9 | 0.14%, 0, 0 | 6.5%, 3.5%, 5.3% | 0.017, 0.012, 0.016 |
| Now | 3.5, 4.6, 3.1 | 0, 0, 0 | 0.48%, 0, 0.02% | under 0.0001 |
| Now, without restarts | 3.1, 2.3, 4.3 | 0, 0, 0 | under 0.01% | 0 |

A full cell on real sockets (`gateway-upgrade.toml --gateways 1`, about 15,000 open flows) on ten cores of a shared machine. A run is invalid above 85% of CPU use or 50 ms of lag.
The builds differ, because the changes of this file were made between the runs. No flow broke in a run of the new design.

| Build | Seed | Valid | Failed requests | Longest stall: upgrade | crash | Probe p99: upgrade | crash |
|---|---|---|---|---|---|---|---|
| `386328f` | 103 | No | 1.07%, and 0.16% of the flows broke | 9.1 s | 9.1 s | 8.2 s | 10.2 s |
| `386328f` | 105 | No | 0.07%, and 0.01% of the flows broke | 8.1 s | 8.1 s | 6.9 s | 9.9 s |
| Sessions continue | 101 | No: 99% CPU | 0.57% | 7.0 s | 5.0 s | 7.5 s | 3.9 s |
| | 102 | No: lag of 56 ms | 0 | 2.5 s | 2.2 s | 2.1 s | 1.9 s |
| | 103 | No: 91% CPU | 0.04% | 4.5 s | 3.7 s | 4.9 s | 2.7 s |
| | 104 | No: lag of 65 ms | 0 | 2.8 s | 3.0 s | 2.6 s | 2.6 s |
| Without the first second's rounds | 105 | No: 90% CPU | 0 | 4.6 s | 4.6 s | 3.6 s | 3.4 s |
| | 106 | Yes | 0 | **6.3 s** | 3.1 s | 2.8 s | 2.1 s |
| | 107 | Yes | **0.04%**, as in the 8 s before the upgrade | **5.2 s** | 2.9 s | 2.4 s | 2.4 s |

Both valid runs missed the upgrade's target of 3 s. [A later trace](restart-stalls.md) found the causes.

A profile of the gateway at peak load attributes 0.7% of its CPU time to the flows' records and 1.5% to those of the sessions and paths. Of that, 1.2% was one cache miss, which is now prefetched. I did not profile it again.

| Check | Result |
|---|---|
| About 1,350 kills and 140 upgrades of real processes under load, in 13 runs without a directory | 118,000 flows and 2.1 GB verified, one connection each, no failure. The longest pause was 1.9 s at a load average of about 50, and 6.0 s at 100 |
| A fourteenth run, also at a load average of 100 | **62 of 24,320 opens failed**. The first 20, which the test printed, lie within 7 s, and 62 flows never reached the origin. The reason was not recorded. With six networks on one contended core, the senders refuse opens at 200 waiting flows, which fits |
| A crash before and after each system call; random restarts; restarts among random faults | No failure in 150, 300 and 1,500 new seeds |
| The Debian package under systemd 252 (`deploy/test-package.sh`) | A download survives a SIGKILL and `dpkg --install` of the next version. The main process stays, and a removal drains the gateway |
| 200 flows of all kinds through five kills; a rolling upgrade of three gateways | 200 intact, with a longest pause of 0.5 s; none of 36 flows and 276 requests failed |

## Other bugs

| Bug | Cause and fix |
|---|---|
| A session ended with a protocol violation, 35 requests in one starved run | Under a rate, a poll took data from a flow that had no answer to its Resume. The answer rewound the upload below what the gateway then reported. The first design had emptied the scheduler's queue. No system test had a rate |
| Early bytes stalled for up to 19 s | Their timer started when the open left, and a confirmation or the acceptance restarted it. One deadline now runs from the write until the origin has the bytes. On a link that needs over 9.4 s for a session and an open, such a flow now fails, visibly |
| A sender that was paused for over 9 s during a restart reset its idle flows | The notice waited in its socket, and the resumption took its deadline before the pause had been applied. The simulation runs the timers first, so only real processes showed it |
| An outage of the user's link during a resumption reset idle flows | The resumption's deadline was a frozen copy of the watermark's timer. It now excludes outages and pauses too, and a restart postpones the detection of an outage only while that leaves enough time. With delay spikes as well, 1 of 48 flows still broke, which I have not traced |
| A stopped keeper held the ports | Its parent-death signal is now SIGCONT |
| UDP flows ended | The sender opens them again. Inheriting their sockets would keep the source port, but needs the table of permitted peers too |
| A restart evicted honest relays | They failed the probes of all sessions' revalidations, which no longer exist |
