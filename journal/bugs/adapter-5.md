# adapter-5: with a local DNS cache, `--tun` did not find a network's own NAT64 prefix (partly open)

- **Found by** the tester of clients, on an IPv6-only network whose directories and relays had only IPv4. `eb34efd` failed too.
- **Cause.** The sender's query for `ipv4only.arpa` bypassed the tunnel, but the cache's own query did not, and the tunnel needed its answer.
- **Fix.** That query goes to a server behind the cache, from the files that already list those servers. No cost.
- **Open.** The server of a cache that keeps no such file is unknown, so it must be in `resolv.conf`. The tester's script passes only with that line added.
- **Tests.** `TestTUNFindsTheNAT64PrefixBehindALocalCache`, and for the open part `TestTUNFindsTheNAT64PrefixBehindACacheWithAnUnlistedServer`.
