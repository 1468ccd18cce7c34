# upgrade-1, proxy-20: a gateway that had left the required region stayed in use

Found by the upgrade tester and by the proxy tester. After `update-gateway --region us`, all new flows of `--region eu` still left through that gateway.

**Cause.** The region was compared only when an exit chose its first gateway.

**Fix.** An exit compares it at every step for its active and next gateway, and for each standby or assignment. Open flows continue.

**Tests.** `TestGatewayThatLeavesARequiredRegionGetsNoNewFlows`.
