# tun-10: a route missed DNS over TCP and address hints

- **Found by** the TUN tester. Connections to a routed domain left in the default region.
- **Cause.** TCP was intercepted only by server, and only A and AAAA records were recorded.
- **Fix.** With routes, a TCP connection to port 53 passes the resolver, which answers the queries for routed names and forwards all else. The hints of SVCB and HTTPS records are recorded.
- **Test.** `TestTUNRoutesFollowEveryKindOfAnswer`.
- **Failed attempt.** Ending the connection once its last byte was written. The device tester showed (device-6) that a paused reader then lost the rest with the mapping, so the resolver waits for the acknowledgment (`TestTUNKeepsTheEndOfAStreamFromPort53ForAPausedReader`).
