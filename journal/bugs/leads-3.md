# leads-3: idle UDP flows stopped name resolution for all users

**Found by** the leads tester: with 4,000 ephemeral ports, three users' associations made 20 of 20 flows to names fail.

**Cause.** Associations and DNS queries bind ports of the same range, and only descriptors were reserved for the queries.

**Fix.** UDP flows get three quarters of the unreserved ephemeral ports [of each source address](egress-2.md), counted at the gateway's start, and a user no more than are still free. [Lookups](field-5.md) are bounded too.

**Test.** `TestUDPFlowsLeavePortsAndMemoryToOthers`. On real processes 0 of 20 flows fail, beside 2,600 associations.
