# trace-1: the first flow after a suspension was refused if the gateway had died

**Found by** the trace tester: 8 of 8 users at a round trip of 1 s.

**Cause.** A resumed connection got 12 round trips before the standby was used, and the open's timeout is the same.

**Fix.** A connection that still has its session gets six. The flow then needs 11 to 12.5 round trips, so from about 0.8 s it still misses the 10 s of a failover.

**Test.** `TestFirstFlowAfterASuspensionOnSlowLinkLeavesADeadGateway` failed 30 of 30 seeds before, and none after. The tester's script has 0 of 16 refusals, with answers after 12.5 s. That delay is known-20.
