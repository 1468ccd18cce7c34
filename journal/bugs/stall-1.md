# stall-1: idle senders on a slow and lossy link made lookups

**Found by** the transport tester: with 3% loss at a round trip of 800 ms, each idle sender made a lookup about every 34 s.

**Cause.** An attempt at known-17 started a lookup with each outage at such round trips, and lost keepalives start one. A gateway's death would also have made all those users ask at once.

**Fix.** That change is reverted. The lookup helps only if it precedes all evidence of the outage's cause, so no condition could tell the cases apart.

**Cost.** The death of all known relays resets flows from a round trip of 0.7 s again, instead of 1 s.

**Test.** `TestIdleSenderOnASlowAndLossyLinkMakesNoLookup`.
