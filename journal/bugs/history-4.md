# history-4: no failover to a live gateway without directories

Found by the history tester. With the directories down, gateway A paused and B died later. Senders refused all flows, although they had working flows at A.

**Cause.** The first failover used up the standby, and only a directory supplied another.

**Fix.** The previous gateway becomes the standby, with its window's public relays. If there is no standby or it fails too, the exit takes any ready connection in its region.
An exit that shares its gateway with another now renews its own standby.

**Tests.** `TestFailoverReturnsToThePreviousGatewayWithoutADirectory`.
