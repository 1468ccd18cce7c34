# known-29: shared loss evicted honest relays (fixed in part)

**Found by** sweeps of `TestSharedLossEvictsAtMostOneRelay`: about one run in 150 with an overflowing queue.

**Cause.** The verdict on persistent loss took a path's packets for independent trials. A full queue drops bursts, and in all four traces that we read, a few bursts had hit one path.

**Fix.** The counts are divided by the mean burst length on the other paths. Of 1,200 new seeds, 10 failed before and 4 after. Twice that length minus one also left 4.

**Cost.** A partial dropper is evicted later on a link with bursts of loss. Without those, 173 of 400 seeds of the [guards-4](guards-4.md) cases fail, against 172.

**Test.** `TestSharedBurstsExplainTwoBurstsOnOnePath`.

**Open.** In the four remaining runs, the uplink's queue was full half of the time. In three, the gateway judged lost probes against only a few outcomes of the other paths.
And a relay that adds seconds of delay sends as little as a blackhole until its first late echo, so no verdict within 3 s can tell them apart. `TestKnownBugs` has that case.
