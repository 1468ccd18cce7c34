# application-3: with `--tun`, a local DNS cache resolved nothing

- **Found by** the tester of real applications, with `dnsmasq --server=IP@eth0`.
- **Cause.** No route takes a socket that is bound to an interface to the TUN device, so the firewall rejected its queries. Only those for link-local servers were redirected.
- **Fix.** If `resolv.conf` names a loopback address other than that of systemd-resolved, bound queries for private and listed servers are redirected too.
- **Not done.** Redirecting always would need connection tracking and two open ports on every machine. The tester's script binds its socket without listing a cache, so it passes only with `nameserver 127.0.0.1` added.
  Such a socket is refused, like every other one that is bound to another interface.
- **Cost.** With such a cache, `--tun` needs the kernel's NAT module.
- **Test.** `TestTUNAnswersALocalCacheThatBindsItsQueries`.
