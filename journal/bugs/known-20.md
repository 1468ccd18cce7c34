# known-20, proxy-19: connecting to a gateway takes too many round trips (open)

A review of the tests found the first, and the proxy tester the second. No change has been kept.

| Step | Round trips |
|---|---|
| Attach: the challenge and its answer | 2 |
| Handshake | 1 |
| Probe | 1 |
| Open | 1 |

A failover first needs 0.6 s and 1.25 round trips to notice the outage. The sum reaches 10 s at a round trip of 1.5 s, and is 19 s at 3 s.
Sending the open with the probe would move that limit only to 1.8 s. Only a second session that is always connected would cover 3 s, at up to twice the idle traffic and sessions.

A new sender first needs three round trips for its lookup. Eight take 19 s at 2.4 s, and by then an open must be refused. Seven would still take 21 s at 3 s.

**Failed attempt.** Above a base round trip of 0.7 s, a busy session also timed the packets that were in flight at its last confirmation, and keepalives got more frequent from 1.3 s.
That took a failover at 1.5 s from 13 failures in 30 seeds to none, and a new address during a transfer at 2 s (core-3) from 40 of 40 to 3 of 30.
It also reset a flow in seed 7 of `TestHeavyLossAtALongRoundTripBreaksNoFlow`, for a cause that we did not find.

**Tests.** `TestKnownBugs` and `TestFirstOpenOfANewSenderSucceedsAtALongRoundTrip` are expected to fail.
