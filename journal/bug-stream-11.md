# stream-11: a flow connected twice to an origin with two addresses

**Found by** the stream tester: after a gateway's pause of 1 s, an origin with a round trip of 400 ms had accepted 107 connections for 100 flows.

**Cause.** A second attempt started after 250 ms, and the kernel completed both before the loop canceled one. Parallel attempts can always do that.

**Fix.** Attempts never overlap. If another address is available, an attempt is abandoned after 0.5 s, the second after 1 s, and [repeated ones](bug-fork-4.md) later.
Before an attempt is abandoned, a socket filter drops further segments and a poll checks the handshake. A completed one is kept. On other systems than Linux only the first part applies.

**Tests.** `TestCompletedAttemptPreventsTheNext`, `TestAbandonedAddressIsTriedAgain`, `TestCanceledDialKeepsACompletedHandshake`. On real processes the origin accepts 100 connections.

**Cost.** A silent first address costs 0.5 s instead of 0.25 s. An origin with several addresses and a round trip above 0.5 s connects 0.5 s later; above 1 s, only after all were tried; above 3 s, never.
