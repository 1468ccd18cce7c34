# tun-11: Ctrl-C twice left the machine without a network

- **Found by** the TUN tester. The second signal killed the sender before it had removed its rules.
- **Cause.** The first signal restores the default action.
- **Fix.** The tunnel handles the stop signals itself for as long as its rules exist.
- **Test.** `TestTUNRestoresTheNetworkDespiteRepeatedSignals`.
- **Cost.** With `--tun`, only SIGKILL shortens a stop.
