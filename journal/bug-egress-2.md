# egress-2: all source addresses shared one quota of UDP ports

**Found by** the egress tester, in the fix of leads-3: with 4 addresses and 400 ports, 289 of 600 associations were refused.

**Cause.** Each address has its own ports, but the quota counted them together.

**Fix.** One quota per address. A lookup's unbound socket needs a port that is free on all addresses, so their UDP flows all bind within the same three quarters of the range.

**Tests.** `TestEachSourceAddressHasItsOwnPorts`, `TestIdleUDPFlowHoldsNoBuffer`.
