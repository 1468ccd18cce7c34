# client-3: other nodes on a machine with `--tun` cannot reach the network (open)

- **Found by** the client tester. Beside `sudo lirra sender --tun`, another account's `lirra connect` failed with "no route to host", and a relay lost the network.
- **Cause.** Only the tunnel's sender marks its sockets. The other programs' packets enter the tunnel, and the gateway refuses the operator's addresses.
- **Why it stays.** No fix was built. An unprivileged program cannot set the mark. A direct route to the directories would not reach the relays, whose addresses are arbitrary, and an exemption
  that any program can claim would let traffic leave beside the tunnel. Sharing the tunnel's session would give every account the use of its control socket. The failure is visible, and plain `ssh` works through the tunnel.
- **Test.** `TestConnectWorksBesideAnotherUsersTunnel`, marked as expected to fail.
