# volunteer-4: a refused TCP mapping delayed the retry of a lost UDP mapping

The relay tester's router refused only TCP. A lost UDP mapping was still missing after 75 s, against 22 s before the fix of leads-15.

**Cause.** That fix gave both protocols one backoff, which TCP's failures had raised.

**Fix.** The backoff restarts when the UDP mapping is granted or lost.

**Test.** `TestFailuresOfAnotherProtocolDoNotDelayTheRetryOfALostMapping`.

**Cost.** None.
