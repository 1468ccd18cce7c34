# stream-5: with `--user-rate`, a user's other devices stalled flows for 20 s

**Found by** the stream tester: at 256 kbit/s, a sender with 180 downloads got 5% of the rate beside three senders with one each.

**Cause.** Sessions took one turn each, but a turn's size fell with its own session's waiting sockets.

**Fix.** Deficit round robin: each session transfers an equal allowance of bytes, in any number of turns, before it waits for the user's pacer. A round is divided among the waiting sessions first.

**Test.** `TestUserRateIsSharedByDevicesWithUnequalFlowCounts`. On real processes the longest gap is 1.2 s. An echo of 100 bytes beside the 180 downloads takes 6.1 s, at its share of 44 bytes per second, instead of 40 s.
