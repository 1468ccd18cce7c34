# Progress of every accepted flow

## Problem

A waiting flow sent one full packet every 1.2 s, outside the pacers. For 100 flows that is 820 kbit/s, so a link of 256 kbit/s overflowed and up to 98 flows were reset.

## Options

| Option | Result |
|---|---|
| Forced segments that shrink with the rate, plus a repeated first segment (`ff5aa4d`) | About 90 bytes per flow and turn. `slow-downlink` still reset 2 of 100 flows, and 68 of 400 seeded field tests failed |
| Several flows per packet, confirmed like data | Not built. One discarded segment would withhold the confirmation of all, and a confirmed duplicate does not prove that the reader got a byte |
| **Rounds with a report per flow** (`7ae80db`) | About 10 bytes per flow and round in each direction. `slow-downlink` has no reset and a longest stall of 2.6 s. 2 to 5 of 400 field tests fail |

The report carries the time of the reader's last progress, so the stall timer needs no assumption about duplicates, and a request needs no tracking.
Each round sends one byte more than the last, so at a round trip of 3 s every round still brings progress, and a flow gets five or more attempts.

## Failures on the way

- The rounds kept a flow alive for ever on a link that passed only small packets. They are now padded while no packet of the size of data is confirmed.
- Most early failures were the controller's. At 64 kbit/s every gap between acknowledgments looked like an outage, whose loss is ignored, so the session paced at 2.7 Mbit/s for seconds.
- With queues of three packets, ordinary data and large probes displaced the rounds (7 of 200 seeds). Data now waits while a flow is past half of its stall timeout and the link loses packets, at both ends: 0 of 200.
- Lost opens had no such repetition. Adding them halved the failures of the field tests.

## Admission

The old rule rationed flows below 128 kbit/s each, which refuses a page load on a slow link. The new one follows from the cost of a round, with a margin of twenty.
It cannot count flows that are idle when they open. `TestEveryAcceptedFlowProgresses` therefore opens all flows before they write.

## Remaining

After a twentyfold fall of the rate behind a deep queue, the in-flight limit followed the growing round trip, and suspect paths sent large probes into the queue.
Ending both lowered the simulated runs with resets from 17 to 10 of 40. With real processes, 6 of 6 runs with one busy direction have none, but 4 of 6 with both directions busy do: their round trip reaches about 8 s.
An in-flight margin of 0.15 instead of 0.4 still failed 2 of 4, and cost goodput on poor relays.

On 300 new seeds each, the two property tests pass, and 7 of 600 field tests fail. Earlier failures of those were on 64 kbit/s links with a round trip of 3 s or a queue of three packets.
