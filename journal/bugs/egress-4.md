# egress-4: a slow origin with several addresses never connected

**Found by** the egress tester, in the fix of stream-11: 8 addresses at a round trip of 1.1 s, or 2 at 2.2 s.

**Cause.** Every attempt within the 8 s was abandoned before its handshake could complete.

**Fix.** The [sequential attempts](stream-11.md) were undone.

**Test.** `TestSlowAddressBehindSilentOnesConnects`.
