# known-20, proxy-19: connecting to a gateway takes too many round trips (open)

A review of the tests found the first, and the proxy tester the second. No change was tried.

| Step | Round trips |
|---|---|
| Attach: the challenge and its answer | 2 |
| Handshake | 1 |
| Probe | 1 |
| Open | 1 |

A failover first needs 0.6 s and 1.25 round trips to notice the outage. The sum reaches 10 s at a round trip of 1.5 s, and is 19 s at 3 s.
Sending the open with the probe would move that limit only to 1.8 s. Only a second session that is always connected would cover 3 s, at up to twice the idle traffic and sessions.

A new sender first needs three round trips for its lookup. Eight take 19 s at 2.4 s, and by then an open must be refused. Seven would still take 21 s at 3 s.

**Tests.** `TestKnownBugs` and `TestFirstOpenOfANewSenderSucceedsAtALongRoundTrip` are expected to fail.
