# upgrade-3: a failover to a newly added gateway took up to 30 s

Found by the upgrade tester. The network's only gateway died 45 s after a second had been added.

**Cause.** A sender with one gateway in its manifest never searched, and its window suspends lookups when the gateway seems at fault. Only a lookup announces a newer manifest.

**Fix.** While that gateway has failed and an open waits, the exit makes a lookup at once, and then every 16 to 24 s. After a new manifest, an exit without a standby asks for one at its next open.

**Tests.** `TestFailoverToAGatewayThatTheSenderDoesNotKnowYet`.

**Cost.** Those lookups, in networks with one gateway.
