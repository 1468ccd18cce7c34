# collapse-2: repair symbols kept a shared link full

**Found by** the collapse tester. With 20 users at two thirds of a shared link's rate, the queue never drained after a dip of 5 s, and the median request took 1.2 to 3.0 s.

**Cause.** A session that saw a queue of other traffic added up to 60% repair symbols to each response. If that traffic was other sessions, their symbols sustained the queue.

**Fix.** The rule and its larger budget are removed. Responses keep their usual symbols.

**Cost.** The rule was part of a gain in the p99 of short requests beside a TCP download ([response-protection.md](../response-protection.md)).

**Test.** `TestSharedQueueDrainsAtTwoThirdsLoad`: the median was 1.0 to 2.4 s in 8 seeds before, and is 0.35 to 0.54 s in 14 seeds. On real processes it is 0.4 s.
