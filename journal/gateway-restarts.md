# Flows survive a gateway's crash and upgrade

## Problem

Every panic, SIGKILL or release of a gateway cut the 15,000 flows of its cell. A prototype had shown that the origins' sockets and the unconfirmed
downloads can outlive the process. It needed a directory, could connect an origin twice, died with its service manager, and had never kept a full cell.
[The design page](../docs/gateway-restarts.md) has the result.

The first design resumed flows in a new session. The sections up to "Checks" describe it, and [the second](session-restarts.md) replaced its handshake, its flow keys and its revalidation.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who holds the sockets? | A keeper that shares the descriptor table, and hands them to a main process | `SCM_RIGHTS` per socket: 121 µs per flow in the prototype. The prototype's holder without a supervisor: systemd and containers end it with the gateway. A keeper that itself becomes the successor: a program that fails to start takes the sockets with it |
| When may an open be repeated? | While its session has a record, which is deleted before any unconfirmed flow's | The prototype's epoch with records kept for a fixed time. A sender whose clock was stopped could repeat an open with early bytes after the record had expired |
| A connect in progress | Record each socket before `connect`, and inherit it | Record it after the connect: one extra connection at the origin. Reset it: tens of failed requests per restart |
| How does a sender learn that flows are held? | One signed byte in the stateless reset | A field in the handshake. After a machine's loss, every flow would wait for a handshake before its reset |
| How does the command reach the main process? | An abstract socket with a check of the peer's user | A signal: `process.json` of a container has the PID 1, and a signal returns no error |
| The table's size | Segments of 2 MiB, mapped on demand | Fixed capacities, which an upgrade could not raise. The simulation now also runs the real table |

## What made the first seconds slow

All figures are from `lirra-fleet simulate` at scale 0.3, with an upgrade at peak load, and list two seeds unless they have one value. Before the upgrade, the probes' median is 0.36 s.
"Limited" adds gateways with 32 packets per user and second that pause for 15% of the time, and users' links with 45. The code moved between the two tables.

| Change, each on top of the last | Probe p50 in the first 2 s | p99 | Longest stall |
|---|---|---|---|
| Resumption alone | 1.70, 1.45 s | 3.95, 3.29 s | 3.0, 2.8 s |
| Checkpoint of the relays, their channels and rates | 1.14, 1.08 s | 3.26, 2.69 s | 2.8, 3.0 s |
| No search for relays for 1.5 s | 1.13, 0.97 s | 2.54, 2.29 s | 2.3, 2.6 s |
| Not adopted: restore 6 paths at once, then 2 per second | 1.11, 0.89 s | 2.98, 2.24 s | 2.5, 2.3 s |
| Not adopted: restore all paths at once | 1.95, 1.95 s | 6.23, 5.48 s | 3.5, 3.1 s |

The first run on many machines, without the checkpoint, was a storm: for 30 s, 13% of the requests failed and the directories got 9,627 lookups per second.
The unlimited simulation had shown none of it. The limited one did:

| Change, each on top of the last | Probe p50: unlimited | limited | Stall, limited | Lookups per second in the first 2 s, limited |
|---|---|---|---|---|
| Before | 1.92, 1.35 s | 7.9, 7.2 s | 6.5, 6.1 s | 156 |
| Paths without a large packet in doubt need only a small probe, and the first handshake waits 0.3 to 0.6 s | 0.82, 0.67 s | 4.9, 4.9 s | 5.1, 5.6 s | not recorded |
| No attach to waiting members, and no search or failover for 3.5 s | 0.73 s | 3.0 s | 4.6 s | 9 |
| No keepalive to every member, and no address request | 0.79 s | 2.6 s | 4.3 s | not recorded |
| Not adopted: no offers for 2 s (other seeds) | 0.71, 0.68 s, from 0.73, 0.64 s | 2.5, 2.6 s, unchanged | 4.2, 4.6 s, from 4.2, 4.7 s | |

The Noise library derives the public key again in every X25519 operation. Without that, a handshake costs the gateway 0.34 instead of 0.62 ms.

A crash still needs a full-size probe and echo on every path, because nothing tells the sender which large packets the old process had sent. Its stall is 3.3 to 3.7 s, and 5.3 to 6.3 s when limited.
A flag per session in the table, set before any large packet leaves, could spare the idle majority that. A new lease would be simpler, but a mutant that grants one breaks the eviction bound.

## The full cell

Real sockets on 24 cores, about 15,000 open flows, three alternating runs of each commit with random seeds. No flow broke.
**The stall targets, 3 s for an upgrade and 5 s for a crash, are missed, and requests fail.**

| Commit | Failed requests | Longest stall: upgrade | crash | Probe p99 after the upgrade | after the crash |
|---|---|---|---|---|---|
| `dbd5511`, before the second table's changes | 7, 61, 30 | 5.0, 4.4, 4.7 s | 4.1, 4.3, 4.7 s | 4.4, 3.9, 3.5 s | 3.9, 4.0, 3.9 s |
| `c01c505`, with them | 1, 0, 51 | 4.7, 5.1, 6.0 s | 6.0, 4.7, 5.2 s | 3.6, 3.2, 3.7 s | 6.4, 5.4, 5.3 s |

Without a packet limit, the later commit stalls longer. Other changes lie between the two, so the cause is not isolated. Half a cell stalled for 3.4 and 3.5 s, with no failed request.

## Wrong guesses and bugs

- I expected the announcement to make an upgrade faster than a crash. At first it was slower: every sender's first handshake arrived while no process ran.
- I expected more paths to drain the backlog sooner. Their probes congest the relays instead.
- Aligned segments for huge pages gained nothing. Reads leave most of their reserved chunks untouched, so no segment was resident enough.
- A connect that was refused while no process ran was repeated. The successor now reports the socket's pending error.
- An inherited connect was answered before its result. If the origin had spoken first, a second crash then let the flow stall beyond 10 s, in 1 of 1,500 seeds.
- The other 8 stalls in those seeds had a socket attached while the open still waited for a session. [That is fixed now](session-restarts.md#other-bugs).

## Checks

| Check | Result |
|---|---|
| 1,024 kills and 112 upgrades of real processes under load, on three saturated cores, without a directory | 123,105 flows and 2.1 GB verified, one connection each, no failure; longest pause 4.5 s |
| A crash before and after each of 19 system calls; random restarts; restarts among random faults | No failure in 400 new seeds of each test, and in 4,000 of the last, with its narrowed workload |
| An idle flow at round trips of 0.75 to 2.5 s, 30 seeds each | All survive a crash and an upgrade |
| Goodput per core with and without the table, 24 simultaneous pairs | 1.456 and 1.452 Gbit/s; single pairs differ by up to 9%. The profile attributes 1 to 2% to the table |
| The system calls of a crash and an upgrade | All are in systemd's `@system-service`. The unit itself has not been run |
| From the signal to the next process's start, with 7,400 flows | 0.17 s for an upgrade |
