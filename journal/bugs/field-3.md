# field-3: a firewall's reverse path rule cut off the machine

- **Found by** the field tester. No connection passed in 30 s.
- **Cause.** Inbound packets were marked only if `rp_filter` was 1.
- **Fix.** The packets for the sender's own sockets are always marked. DNS answers from the device get a second mark, because those of a local server would fail the same rule.
- **Test.** `TestTUNWorksBehindAFirewallsReversePathRule`, `TestTUNLeavesOtherPacketsUnmarked`.
- **Failed attempt.** Marking every inbound packet, as with `rp_filter=1` before. The device tester showed (device-2, device-3) that this breaks the masquerade marks of container networks, and that a saved mark lets a direct connection pass the tunnel.
- **Not covered.** A kernel without the `socket` expression of nftables keeps the earlier behavior.
