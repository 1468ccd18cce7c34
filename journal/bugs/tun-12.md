# tun-12: `restore-network` missed bound sockets and containers' connections

- **Found by** the TUN tester. 10 of 10 connections had no error 20 s after the command.
- **Cause.** It selected sockets by the device's source address.
- **Fix.** It selects them by their route, and probes the entries of connection tracking as in [tun-5](tun-5.md). It does so only after a crash.
- **Test.** `TestRestoreNetworkAbortsBoundSocketsAndContainersConnections`.
- **Failed attempt.** Connection tracking at first had no entry for the container, because the kernel deletes masqueraded entries with their device. The device now outlives a crash.
- **Cost.** After a crash, an idle connection to the internet from before the tunnel's start is aborted too.
- **Regressions that the device tester found (device-5, device-7).** After a crash, `eb34efd` took the remaining device for a running sender, so a surviving supervisor now removes it. A firewall's reload hid the crash, so the device counts as evidence too.
