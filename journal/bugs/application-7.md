# application-7: downloads from before `--tun` hung with `rp_filter=1`

- **Found by** the tester of real applications. `eb34efd` reset them.
- **Cause.** The sender resets such a connection when its next acknowledgment enters the device. Since only the packets for the sender's own sockets were marked, the filter dropped the origin's segments, and nothing was acknowledged.
- **Failed attempt**, `490121c`. Marking every packet that the filter would drop let replies leave beside the tunnel where marks are copied to connections (host-2), and admitted packets for the tunnel's own address (host-4). The tester of that change found both.
- **Fix.** The sender [resets those connections](adapter-1.md) once its start has succeeded. A start that fails, as on a port in use, leaves them alone.
- **Tests.** `TestTUNResetsAnEarlierDownloadBehindAStrictFilter`, `TestTUNAcceptsNoConnectionFromTheInternetBehindAStrictFilter`.
