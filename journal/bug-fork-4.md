# fork-4: a third address got only one short attempt

**Found by** the fork tester, in the fix of egress-4: with two silent addresses and one lost SYN to the third, the connect timed out.

**Cause.** The repeated attempts of the silent addresses took 3 s each.

**Fix.** A repeated attempt gets 1.25 s, and goes to the address that has had the least time. Only the attempt after at most 5 s gets 3 s.

**Test.** `TestLastAddressIsRepeatedBeforeTheLongAttempt`.

**Remaining.** Attempts cannot overlap, so behind four or more silent addresses a working one may get a single attempt of 0.5 s.
