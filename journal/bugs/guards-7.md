# guards-7: handshakes had no limit per user or relay

**Found by** the guards tester: one user's 1,000 handshakes per second held 10,290 sessions, and lowered every other user's flow limit to 256.

**Cause.** The only limit was per attachment ID, which a relay chooses, and a session was charged to its user only at its first packet.

**Fix.**
- Each loop keeps 32 unconfirmed sessions per user, and ends the oldest. Refusing the newest would let a relay exclude a user by replaying old requests.
- Each loop takes 200 handshakes per second from one relay, in bursts of 400.
- The flow limit per user follows the number of users, not sessions.
- Opens, lookups and introductions also have buckets per user, which a new session does not refill.

**Tests.** `TestHandshakesOfOneUserAreBounded`, `TestFurtherSessionsDoNotMultiplyTheOpenRate`. On real processes the gateway has 129 sessions, and refuses 0 of the other user's 800 flows.

**Cost.** All senders of one invitation share 2,000 opens per second, in bursts of 4,000.
