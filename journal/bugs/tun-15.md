# tun-15: the own subnet was not direct with a DHCPv6 address

- **Found by** the TUN tester. A connection to a neighbor went through the gateway.
- **Cause.** Subnets came from the prefix lengths of addresses, and DHCPv6 assigns a /128.
- **Fix.** On-link routes that contain an own address count too, with the same limit on their size.
- **Test.** `TestTUNLeavesTheSubnetOfADHCPv6AddressDirect`.
