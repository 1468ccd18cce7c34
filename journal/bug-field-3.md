# field-3: a firewall's reverse path rule cut off the machine

- **Found by** the field tester. No connection passed in 30 s.
- **Cause.** Inbound packets were marked only if `rp_filter` was 1.
- **Fix.** They are always marked, and unmarked after the other prerouting chains. The device's packets get a second mark, because the answers for a local DNS server would fail the same rule.
- **Test.** `TestTUNWorksBehindAFirewallsReversePathRule`.
- **Cost.** `--tun` always needs the `fib` expression of nftables.
