# tun-8: flushed rules and IPv6 routes were never restored

- **Found by** the TUN tester. After `nft flush table`, a bound socket reached the origin with the user's address.
- **Cause.** The repair took the table's existence for its rules, and the IPv4 route for the whole device.
- **Fix.** The rules are reinstalled whenever the kernel's ruleset generation or one of their inputs has changed. The device's settings, and each family's address and route, are checked separately.
- **Test.** `TestTUNRepairsEachPartOfItsConfiguration`.
- **Rejected.** Counting the rules misses a replaced one. Reinstalling them every 2 s notifies every nftables monitor each time.
