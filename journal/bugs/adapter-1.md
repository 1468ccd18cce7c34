# adapter-1: the start of `--tun` aborted connections that stay direct

- **Found by** the tester of clients, on a host with source-based routing and `rp_filter=1`. It was a regression of [application-7's fix](application-7.md).
- **Cause.** The sender predicted a socket's route from its destination, and destroyed the socket. Other programs' rules can also select by source, user, interface or mark.
- **Fix.** The prediction only selects the sockets to probe. A socket is reset if its answer arrives at the device, so the kernel's own routing decides. The cleanup after a crash does the same, and destroys only sockets with the device's address.
- **Cost.** A probed connection that stays direct delays the start by 1.5 s. Idle connections are reset at the start instead of at their next segment.
- **Test.** `TestTUNKeepsAnEarlierConnectionThatAnotherRuleRoutesDirectly`.
  `TestRestoreNetworkAbortsBoundSocketsAndContainersConnections` now expects `ECONNRESET` instead of `ECONNABORTED` for its bound socket.
