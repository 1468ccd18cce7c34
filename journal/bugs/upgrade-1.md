# upgrade-1, proxy-20: a gateway that had left the required region stayed in use

Found by the upgrade tester and by the proxy tester. After `update-gateway --region us`, all new flows of `--region eu` still left through that gateway.

**Cause.** The region was compared only when an exit chose its first gateway.

**Fix.** An exit compares it at every step for its active and next gateway, and for each standby or assignment. Open flows continue.

**Tests.** `TestGatewayThatLeavesARequiredRegionGetsNoNewFlows`.

**The script of proxy-20** expects the first flow of a route to make a lookup, which announces the manifest. [proxy-15's fix](proxy-15.md) removed that lookup, and 6 of 10 runs
now end before their check. With a wait that covers the manifest's poll interval of 10 minutes, 10 of 10 pass.
