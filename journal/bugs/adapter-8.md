# adapter-8: with `--tun`, a forwarded host behind a smaller MTU got no download

- **Found by** the tester of clients, with a link of 1,420 bytes as WireGuard has. The client got no byte and no reset. `eb34efd` failed too.
- **Cause.** The kernel sent "packet too big" to the origin's address, and the sender dropped it. The listener's socket thus kept its segment size.
- **Fix.** The rewriter translates that error like the segment that it quotes. Clamping the MSS in nftables would cover only this machine's own links.
- **Cost.** All of the device's connections share their peer's address, so the smaller path MTU applies to all until the kernel forgets it. That was not measured.
- **Tests.** `TestTUNDiscoversThePathMTUToAForwardedHost`, `FuzzParse`.
