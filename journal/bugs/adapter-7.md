# adapter-7: probes miss some connections from before `--tun` (open)

- **Found by** the tester of [adapter-1's fix](adapter-1.md): behind `rp_filter=1` and a firewall that drops invalid packets, an inbound or masqueraded connection, and anywhere one that is bound to an interface. `eb34efd` resets only the first.
- **Cause**, inferred from the variants. Connection tracking takes the probe for invalid, or it matches no socket.
- **Why it stays.** Destroying those sockets worked, but needs a prediction of their route, which caused adapter-1. No lookup sees a mark that another program's firewall sets.
  A dead connection that lingers until its keepalive or next write is the smaller harm than an administrator's working session that is aborted.
- **Test.** `TestTUNResetsAnEarlierInboundConnectionBehindAStatefulFirewall`, marked as a known failure.
