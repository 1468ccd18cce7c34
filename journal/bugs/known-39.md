# known-39: a small cell takes a common delay for its relays' queues (open)

**Found by** runs on a busy host ([gateway faults](../gateway-faults.md)).

**Cause.** A delay counts as common only from 64 relays on. In a smaller cell, a few users can fill the queues of all relays at once, and the heartbeats look the same.

**Attempts**, from six relays on. The capacity is that of eight relays of 125 kB/s behind a delay of up to 400 ms, in one seed. The owners' delay is the median in 32 runs of `TestUnconfiguredRelayAddsLittleDelayForItsOwner`.

| A delay is common if it shows in | Capacity (at least 750 kB/s) | Worst delay for an owner (at most 60 ms) |
|---|---|---|
| No small cell, kept | 49 kB/s | 41 ms |
| 15 of the last 16 heartbeats | 510 kB/s | 41 ms |
| 24 of the last 64, as in a large cell | 718 kB/s | 100 ms |

Neither reaches the limit. By reading, the second row also lowers no rate for as long as all relays have a real queue, so that queue would last.

**Test.** `TestKnownBugs/starved-host`, marked as expected to fail.
