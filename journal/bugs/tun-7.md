# tun-7: a container's traffic bypassed the tunnel

- **Found by** the TUN tester. Without the routing rules, the origin saw the user's address on 28 to 30 of a container's 30 connections.
- **Cause.** The firewall filtered only the output hook.
- **Fix.** The same rules filter the forward hook. Frames that a bridge only switches are exempt, because `br_netfilter` shows them to that hook, and DNS between two containers would fail. The status reports a routing rule that precedes the tunnel's.
- **Test.** `TestTUNBlocksContainersWithoutItsRoutingRules`.
- **Cost.** On a new bridge, switched frames to port 53 or to public addresses are rejected until the next repair, at most 2 s.
