# egress-3: one user's unanswered lookups exhausted a gateway's descriptors

**Found by** the egress tester, in the fix of field-5: with 4,096 descriptors and three name servers, lookups held 3,000 sockets, and 84 to 107 of another user's 600 opens failed.

**Cause.** The shared limit of 2,048 lookups ignored the host's limits.

**Fix.** It is lowered so that the lookups' sockets fit a sixth of the descriptors and of the ephemeral ports, but not below 256 lookups.

**Test.** `TestRunningLookupsOfAllUsersAreBounded`.

**Remaining.** The flow limit leaves only 5% of the descriptors, so a gateway that is nearly full can still refuse opens early.
