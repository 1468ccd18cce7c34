# Relay protocol 3: masks, the short attach, and the credit of signals

[The protocol](../docs/relay-protocol.md) and [the credit](../docs/control-loop.md#signals) are described in the docs. Figures are in virtual time unless stated, and *study* marks prototypes of `de06272`.

## Problem

| Need | Evidence |
|---|---|
| A new path should carry data after one round trip | Challenge, attach and probe were sequential. Flows broke at a new address from a round trip of 2 s on |
| A filter should have nothing to match | Two firewall rules, of one and three bytes, blocked all traffic. Any stranger got a relay's answer |
| Signals should back off | At 80% loss an idle sender sent 29 datagrams per second. Behind a long queue it took the silence for its own outage, and hid stalls of 23 s |

## Result

| Measure | Before | After |
|---|---|---|
| New address at a round trip of 3 s; death of the window at 2 s: seeds with a broken flow | 40, 40 of 40 | 0, 0 of 40 |
| Datagrams per second of an idle sender at 80% loss, median of 40 seeds, at `2d3d2c5` | 29.5 | 9.7 |
| Seeds with a late reset behind a growing queue (`TestGrowingQueueIsNotTakenForALocalOutage`) | 40 of 40 | 0 of 40 |
| The scripts with a fixed-bytes filter, with strangers, and with tuples frozen at 16 kB (real sockets) | Fail | Pass; the slowest request took 1.9 s |

## Where the first design was wrong

| Design | What was built | Why |
|---|---|---|
| A request carries the time, and a relay accepts one hour of difference | No time. The relay remembers its last 32,768 nonces | A user with a wrong clock could not have connected at all. A replay only shows what the censor has already seen |
| The relay unmasks, looks for an attachment, and else tries to open | Four masked bits select the form | No datagram is mistaken, and masking becomes a layer that needs no table. The TCP fallback and the hostile relays see plain datagrams |
| Challenge and Attached are deleted | They remain, and nothing waits for them | The TCP fallback tests full-size datagrams and moves attachments with them. For that reason a first handshake also still follows its attach |
| Three times the request's bytes go to an unverified address | As many as the request had | A request of 160 bytes has room for both answers, and the test against amplification keeps its bound |
| One credit pays for everything | Only on a congested link | See below |

The header stays at 12 bytes. Five of a datagram's 40 bytes of overhead could go safely, for about 0.7 points of capacity (study, scaled), which is within the range between seeds.

## What the masks cost

The target was 1% of the goodput. It holds for the bytes, and not for a saturated cell. A full packet takes 79 ns to mask and unmask, and a gateway does nothing.

| `overload.toml`, scale 0.06, seeds 901 to 903 | Goodput over capacity |
|---|---|
| Without masks (`c085984`) | 0.844, 0.849, 0.846 |
| With them (`2291d81`) | 0.813, 0.821, 0.822 |
| **Heartbeats also count the masks' bytes** | 0.817, 0.830, 0.827 |
| The same, and traversal probes take 40% of a relay's rate instead of 67% | 0.812, 0.838, 0.838 |
| The same at 67%, without padding of data packets | 0.810, 0.836, 0.832 |

By the census, masks add about 0.7% to the relays' bytes. The rest is probably traversal: a probe has 83 instead of 37 bytes, so slow relays finish late, and 46% instead of 58% of the traversals succeeded in seed 901.
A short form for probes is the next thing to try.

## A limit on a relay's NAT entries is not merged

A [later version](replacements-and-nat-entries.md#1024-nat-entries) is. The first patch, which `386328f` has under `prototypes/`, sends 384 and then 512 probes per traversal, and only while the probes of the last 30 s and the attachments stay below 1,024.
A relay then holds 950 entries instead of about 2,100 (real sockets). But `carrier-nat` at scale 0.25 fails its limit of 0.1% on one seed of four:

| Failed requests (%), seed | 801 | 801, later | 802 | 803 | 804 |
|---|---|---|---|---|---|
| Without the patch | 0.008 | 0.058 | 0 | 0.035 | 0 |
| With it | 0.30 | 0.20 | 0 | 0.021 | 0 |
| With 256 leading probes | | 0.24 | | 0.031 | 0 |

A relay without entries fails a traversal silently, which costs the sender about ten seconds. The gateway should probably decline such introductions.

## One credit failed

With the session's credit paying for every signal (`2d3d2c5`), all system tests passed and two scenarios failed. On a healthy link many attaches fail, at full or exited relays.
They emptied the credit, a session with low credit waits for four lost packets before an outage, and it had no credit to send them. Giving attaches priority made that permanent.
A late acknowledgment from one slow relay also counted as congestion, and stopped the search.

| Failed requests; broken flows (%), one seed | `many-light-users`, scale 0.1 | `carrier-nat`, scale 0.25 |
|---|---|---|
| Before this work | 0; 0 | 0.09; 0 |
| One credit, with priority for attaches | 3.3; 1.2 | About 0.5 |
| One credit, on a later main | 0.12; 0.24 | 0.13; 0 |
| A second credit while the link is not congested | 0; 0 | 0.008; 0 |

The last row also has a separate budget for the relay's answers to attached senders, and was not measured without it.
Masks alone cost something there too: a signal has 94 instead of 48 bytes on the link, so a slow relay answers half as many, and 11 flows broke instead of none.

## Long queues

A sender cannot tell a queue of 15 s from an outage before the first answer arrives. What it can do:

| Step | Longest stall (s) at 25% of the packets, queue of 60 s |
|---|---|
| Before, all users' link | 22.4 |
| A late or flagged acknowledgment rules out an outage, and signals pay | 12.5, 11.1 |
| With the gateway's rate | 9.2 to 9.3 in four seeds |

Links of few users get no rate. With 4% and 25% of the users, seed 2 had stalls of 14.9 and 12.2 s. Leaving one exchange after a late answer instead of 4 s gave 12.3 and 12.2,
and slower link tests 8.5 and 9.2 to 10.5. After the second credit they were 15.4 and 11.8 again, while seed 3 always stayed at 9.2.
Sharing the session's credit in a silence too ([patch](prototypes/silent-link-credit.patch)) changed nothing, so the good values may have been luck.

At `b1f2294`, seeds 71 to 73 had no stall above 9.3 s in 18 runs. Seed 2 was not repeated.

| Link, packet limit, queue | Resets (of 993, 852 and 1,051 flows in the cell) |
|---|---|
| All users, 25%, 30 ms | 0, 0, 0 |
| All users, 15%, 1 s | 14, 4, 26 |
| All users, 25%, 60 s | Nearly all |
| 4% of the users, 25%, 1 s | 0, 0, 0 |
| 4% of the users, 25%, 60 s | 35, 31, 49 |

Two tests keep the link tests from getting slower: a burst of 32 lost answers must not count as an outage, nor one of 8 hide the link's return. That needs about 8 requests per second, which is the whole link in these cases.
Nearly all flows are still reset there, because the data of the first second alone queues for about 8 s.

## A lost cookie

With the first probe a path can become active before its cookie has returned. At 3% loss, one run in 200 lost that cookie, then the gateway's first window, and evicted the relay. The relay now holds those packets.

## Open: `short-lived-relays`

Its probe p99 is 2.4 times the ideal at `b1f2294` (scale 0.25, seed 1), and was 1.46 before this work. No request fails. The slowest probes spend 0.3 s in the open and 1.6 s in the gateway's pacing. [The cause](replacements-and-nat-entries.md#short-lived-relays) was found later.

## The core grew

This work added about 580 lines to the core and deleted 190: the renewals, two token buckets and the receipts of suspect paths. The reconnect's rules for lookups and introductions, which are most of its size, did not depend on the attach.
