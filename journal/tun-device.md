# The TUN device

## Design

An earlier prototype measured these ways to turn packets into connections, for one flow to a loopback sink:

| Design | Gbit/s down | A reader after SIGKILL |
|---|---|---|
| gVisor's netstack | Not measured | Would hang unless another process forges resets |
| Rewriting to a kernel listener, MTU 1,500 or 9,000 | 1.0 or 3.7 | A reset, if the rewriter survives |
| The same with segmentation offload | 4.8 or 5.5 | The same |
| nftables redirect; TPROXY | 8.0; 10.2 | A reset, but phones have neither |

Rewriting won because it reuses the proxy's socket code and works on a phone's descriptor. The virtio header passes through unchanged, so offloading needs no library:
a partial checksum covers only the addresses. Through Lirra, two runs on a loaded machine gave 3.5 and 2.3 Gbit/s, against 3.9 and 2.4 for SOCKS5.

| Decision | Alternative, and why not |
|---|---|
| The rewriter is the child process | As the parent it would be the process that users and the service manager kill |
| The sender owns the connection table | With the table in the rewriter, its death would end all connections. Now they continue |
| A SYN waits until the origin accepts | Accepting at once hides refusals, and defeats the fallback from IPv6 to IPv4 |
| Real DNS answers, whose addresses inherit the name's route | Fake addresses separate names that share an address, but `dig` shows them and caches keep them after a stop |
| The gateway's resolver answers | A public resolver is a third party, and a provider's resolver refuses the gateway |
| Only private prefixes and interface subnets are local | With "every route except the default", a DHCP server could add 128.0.0.0/1. The test has that route |
| nftables as well as routes | Linux treats a destination without a route as on-link for a socket that is bound to an interface |
| MTU 65,535 | A smaller one needs reassembly for large datagrams |

## Failures and wrong guesses

- No connection completed at first. The withheld SYN had lost its virtio header but kept its partial checksum.
- The first timing showed 16 ms per request against 8 through SOCKS5. The order was the cause: requests are slower until a bulk transfer has raised the rate estimates.
  Interleaved, TUN and SOCKS5 took 20.0 and 18.8 ms before such a transfer, and 8.2 and 8.8 after it.
- The audit found 2 of 3,282 uploads stalled for 7 and 10 s, both after a slow open. The application's TCP had taken the withheld SYN as a round-trip sample: a retransmission
  timeout of 21 s after a 7 s open. With the SYN's timestamp cleared, a retransmitted SYN gives no sample. An open below 1 s still gives one, so the timeout starts at up to 3 s.
- After SIGKILL of the sender, 1,500 of 1,500 idle connections read a reset within 50 ms.
- With systemd-resolved 252 in private namespaces, names resolve in the tunnel, time out after SIGKILL, and resolve again after a restart or a stop, with no query on the user's link.
  It fell back from EDNS, because our answers had no OPT record. They now have one. We also expected names under another interface's search domain to fail, and wrote code that copied
  those domains to the device. The unchanged build resolved them too, so that code was dropped.
