# field-12: a route kept an address that its domain had left

Found by the field tester. With `--tun`, 100 s after an answer with a TTL of 1 s, the flows of an unrouted name with that address still left in the route's region.

**Cause.** A recorded address had no expiry.

**Fix.** The route of an address ends when an unrouted name resolves to it after its TTL, which counts as at least a minute.

**Tests.** `TestRouteOfAnAddressEndsWhenAnotherNameGetsItAfterTheTTL`.

**Rejected.** Ending it at the TTL: a program that keeps the address longer would leave in the wrong region.
