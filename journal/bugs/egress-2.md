# egress-2: all source addresses shared one quota of UDP ports

**Found by** the egress tester, in the fix of leads-3: with 4 addresses and 400 ports, 289 of 600 associations were refused.

**Cause.** Each address has its own ports, but the quota counted them together.

**Fix.** One quota per address. A lookup's unbound socket needs a port that is free on all addresses, so their UDP flows all bind within the same three quarters of the range.

**Tests.** `TestEachSourceAddressHasItsOwnPorts`, `TestIdleUDPFlowHoldsNoBuffer`.

**Remaining.** The tester's case has 12 users with 50 flows each, and still refused some in 3 of 12 runs. Six users on one address reach its 300 ports, and the other 100 are the lookups'.
