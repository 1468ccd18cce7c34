# proxy-9, proxy-19: `lirra connect` gave up during its own start

Found by the proxy tester. Without a running sender, 8 of 64 parallel commands failed at the directory's rate limit (proxy-9), and all at a round trip of 2.6 s (proxy-19).

**Cause.** The command opened its flow at once, so the lookup, attach and handshake counted against the timeout of the open.

**Fix.** It first waits for its session: 9 s or 12 round trips, not counting the time at the rate limit. It connects only to its target's region. A running sender's opens wait 18 s instead of 9 s at that limit.

**Tests.** `TestStartWaitsForASlowLinkOrTheRateLimit`.

**Still open.** Another new sender whose first flow comes at once is refused after 18 s at a round trip of 2.9 s (`TestFirstOpenOfANewSenderSucceedsAtALongRoundTrip`). A longer wait would break the promise of a refusal within 19 s.
For the same reason the command's wait at the rate limit can exceed 19 s: the last of 64 commands gets its lookup after 34 s, and a bound would refuse it again (`TestStartAtTheRateLimitEndsWithinTheTimeoutOfAnOpen`).
