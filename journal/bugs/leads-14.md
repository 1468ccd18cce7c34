# leads-14: `--fast-open` accepted flows that a full gateway then reset

**Found by** the leads tester: 15 s after another user had filled `--max-flows`, 15 of 20 flows got a success reply and then a reset.

**Cause.** Credits never expired. Honoring them instead would exceed the descriptor limit by 16 flows per session.

**Fix.** The gateway revokes a session's credits at the thresholds at which it stops granting them. A revocation is a grant of zero, and grants now have a serial. Older senders ignore both.
A sender also drops its credits when it opens a flow after 10 s without a packet, because it may have missed a revocation.

**Test.** `TestFullGatewayRevokesOpenCredits`. On real processes 0 of 20 flows are reset.

**Remaining.** If the last tenth of the table fills within 250 ms plus a round trip, an open with a credit can still be refused.

**Cost.** The first flows after a sender's idle suspension wait for the origin.
