# tun-14: answers were cut to 8 addresses before the policy applied

**Found by** the TUN tester: an answer had 8 of 16 addresses, and a name with 8 private addresses before an allowed one was refused.

**Cause.** The cache kept the first 8.

**Fix.** It keeps the whole response, and large ones in a second table of 512 entries. A connection takes the first 8 allowed addresses among the first 256.
A name in the form of an address now goes to the name server, and gets no invented record.

**Tests.** `TestPolicyAppliesBeforeTheAddressLimit`, `TestLargeAnswerIsCachedWhole`.
