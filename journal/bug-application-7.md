# application-7: downloads from before `--tun` hung with `rp_filter=1`

- **Found by** the tester of real applications. `eb34efd` reset them.
- **Cause.** The sender resets such a connection when its next acknowledgment enters the device. Since only the packets for the sender's own sockets were marked, the filter dropped the origin's segments, and nothing was acknowledged.
- **Fix.** A packet for this machine is also marked if only the tunnel's route makes it fail that filter.
- **Not done.** Aborting all earlier connections at the start would also end them if that start then failed, as on a port in use.
- **Test.** `TestTUNResetsAnEarlierDownloadBehindAStrictFilter`.
