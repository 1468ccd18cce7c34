# egress-4: a slow origin with several addresses never connected

**Found by** the egress tester, in the fix of stream-11: 8 addresses at a round trip of 1.1 s, or 2 at 2.2 s.

**Cause.** Every attempt within the 8 s was abandoned before its handshake could complete.

**Fix.** After at most 5 s of short attempts, one gets 3 s. The first version gave that to [every repeated attempt](bug-fork-4.md).

**Test.** `TestSlowOriginWithManyAddressesConnects`.

**Remaining.** Above a round trip of 3 s, only an origin with one address connects.
