# known-24: goodput misses 90% after the fastest relays die (open)

**Found by** fleet runs of `herding.toml` ([relay window](../relay-window.md)).

**Cause.** In a timeline at scale 0.1, the death lowers the capacity from 137 to 100 Mbit/s, against a demand of about 88. The remaining relays carry 78 Mbit/s on the wire. No relay collapses, and no flow breaks.

**Attempt.** With the gateway's budget for redundancy closed while capacity is scarce, goodput is 88.1% instead of 88.0% (scale 0.06, seed 1). Dropped.

**Test.** `TestScenariosWithKnownIssues`, marked as expected to fail.
