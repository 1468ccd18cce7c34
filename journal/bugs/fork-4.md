# fork-4: a third address got only one short attempt

**Found by** the fork tester, in the fix of egress-4: with two silent addresses and one lost SYN to the third, the connect timed out.

**Cause.** The repeated attempts of the silent addresses took 3 s each.

**Fix.** The [sequential attempts](stream-11.md) were undone.

**Test.** `TestSlowAddressBehindSilentOnesConnects`.
