# known-35: checks that excused more than the promises do

**Found by** a review of every check that had been changed or that tolerates failures. It rejected twelve.

| Check | Now |
|---|---|
| The session fuzzer reported a working link every second | Removed. `TestSuspendedUploadEndsDuringAnOutage` covers the case that it hid |
| The mutation check had no total goodput | At least 0.95 again |
| Any test could see a refusal for overload | Only those in `overloadTests` |
| Shared loss could evict one relay in every run | None |
| A failover could take 18.8 s | 10 s, up to a round trip of 1.5 s |
| The audit allowed 3 s for a reset and 7 s for a revocation | 2.2 s and 5.5 s |
| The audit's eviction budget counted one direction | Both |
| Failing relays could break any flow above a round trip of 1.5 s | No exception. Seeds 0 to 199 passed. The six seeds that it hid belong to known-14 |
| The field and rate drop tests omitted their failing seeds (two checks) | They are in `knownBugSeeds` or `regressionSeeds` |
| The degraded-gateway tests excuse every broken flow | They still do, because their delays and pauses exceed the promises. Two new tests have loss alone and no excuse |
| Surge scenarios get gateways for 1.6 times their flows | Removed. By earlier figures `overload` then misses its criteria (known-16). It was not run again |

## Still open

- **Heavy loss resets flows.** With up to 30% loss in each direction of a gateway's link, none of 200 seeds broke a flow. With up to 60%, 32 did.
  Only 16% of the round trips then succeed, and the stall limit resets a flow after 10 s without progress. No number of retransmissions keeps both
  promises at every loss rate. We did not try to move the threshold. `TestHeavyLossAtTheGatewayBreaksNoFlow` shows it.
- **The fleet cannot detect a delivered count that advances at the gateway.** Its origins' sockets have no latency and are read at once, so such a count
  is never ahead there. That would need a new origin model. `TestRandomFaults` has blocked readers and covers the promise.
