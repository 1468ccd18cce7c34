# fleet-1: the fleet's checker reported a stall that had not occurred

**Found by** `TestScenariosPassAtAReducedScale/every-field-key`, which failed after protocol changes with three upload stalls of 10.1 to 10.2 s.

**Cause.** The origin learns a connection's flow from its first four bytes. Each of these flows had delivered two, 0.1 to 0.5 s before its gateway was killed, and those never counted as progress.
We first guessed that the stall timer starts late for an open that waits for a session.

**Fix.** When a connection fails within its tag, its reads count as progress if exactly one unconnected flow starts with those bytes. The limit, workload and seed are unchanged.

**Test.** `TestPartialTagIsProgressOnlyForItsFlow`.
