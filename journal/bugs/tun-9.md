# tun-9: no name resolved with a link-local DNS server

- **Found by** the TUN tester. With `nameserver fe80::1%eth0`, 5 of 5 lookups failed.
- **Cause.** The zone binds the socket to the interface, so its queries never entered the device, and the firewall rejected them.
- **Fix.** While such a server is configured, the firewall redirects those queries to their own source address, where the sender answers them for this machine only.
- **Test.** `TestTUNAnswersForALinkLocalNameServer`.
- **Cost.** Such a machine needs NAT in nftables.
