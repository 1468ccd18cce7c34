# Classifying relays per family, and keeping their mappings

Figures are from one shared, heavily loaded 32-core machine.

## Problem

A relay was classified once, in one family. Its mapping test went to the gateway's probe port and so opened the NAT to later probes: both ends kept a
5-minute history to avoid a false "public", and the test could not be repeated. Registration gave up after 1.8 s, and was ordered by the relay's clock.

## Classification

| Option | Result |
|---|---|
| Repeat the old test after the NAT has forgotten it | Not built. No wait is safe for every NAT, and repeated probes then keep the wrong result alive |
| A third gateway socket for probes | Not built. It works, but every host of a gateway needs the socket |
| The probe port only sends, and a directory or another gateway is the second observer | **Chosen.** Both histories and the probe port's state machine are gone, and the second observer has another IP address |

The gateway now answers without state and lists what a relay proves with those answers. A relay could always pretend to be less reachable, so only the address and "public" need proof.
1,000 relays with 3% burst loss: 90% listed after 1.8 s and none misclassified, as before. At a round trip of 3 s a relay is listed after 12.4 to 12.7 s.

A gateway without IPv6 cannot observe a relay's IPv6 address. The first version therefore failed the namespace test with an IPv6-only user; the directory's attestation, built for traversal, fixed it.

## Mappings that expire after 15 s

| Option | Result |
|---|---|
| Shorter keepalives for all | Not built: the idle overhead is already at its limit |
| Learn from failed idle paths | Not built: loss looks the same, and each lesson risks an eviction |
| Each node tests its own NAT with one delayed answer, and sends 1-byte keepalives until it passes | **Chosen** |

linkstress `short-nat-timeout` went from 14 evictions to 0, also with 10 s at the relays and 12 s at the user, and with a symmetric user at 15 s. Behind 20 s NATs no keepalive follows the first 40 s.

## Heartbeats

One relay with one idle sender, over 60 s on loopback, three runs each:

| | Before | After |
|---|---|---|
| Control bytes in both directions, with headers | 388 B/s (33.6 MB per day) | 210 B/s (18.1 MB) |
| Heartbeats per second | 5 | 2 |
| Voluntary context switches per second | 23.1 to 25.6 | 9.9 to 10.4 |

That misses the half. In [`short-heartbeats`](prototypes/short-heartbeats.diff), a counter of 2 bytes, a send time that counts from the first heartbeat, and fixed fields instead of options give 193 B/s (16.7 MB per day) against 392, and 9.0 to 10.8 switches per second against 23.5 to 24.7.
With the user's keepalives, the total is 336 B/s against 529, and 354 without that change.

It is not merged. It shifts every relay's timing by microseconds, and in three attempts each time failed another seed of a test that has no margin:
`TestHostileUserDoesNotDelayOthers` ([cause](relay-queue.md#a-flood-of-uploads)), `TestDownloadsDoNotOverflowTheGatewayLink` ([fixed](access-link.md#the-gateways-link)), and seed 4 of
`TestRateDropBehindDeepQueuesBreaksNoFlow`. That last test fails 3 of its first 100 seeds with the change (4, 87, 91) and without it (72, 91, 97).

The longer interval alone gave 20.4 switches per second. Most of the rest came from polling the status once a second, which wakes four threads.

The gateway stops scheduling on a quiet relay 560 ms after its last heartbeat instead of 480 ms. Counted from the relay's exit, that is 310 ms on average instead of 380, and 80 ms later at worst (computed).
One lost heartbeat now keeps data off a quiet relay for about 440 ms. The first version also slowed the recovery from a gateway's restart just after an attach, which a test caught; an attach now counts as activity.
A relay that is entirely idle notices a restart up to 300 ms later than before.

## Data cap

Letting traffic overrun the reservation for a second avoided all drops, but a crash then undercounted (417 of 502 kB). The limit stayed hard. The reservation now follows the rate and the
disk's write time, and the relay pauses ahead of a write that is too slow. With syncs delayed by 1 s, six relays dropped no packet.

For wrong clocks, rules that tell a correction from a new period each had a counterexample; a router that boots with last month's date reset the count at every boot. A count per period needs no such rule.

## Copied keys

A restart and a copy look the same until the replaced instance registers again. Refusing it would leave one volunteer idle. A key has no reputation, so that relay takes a temporary one.
