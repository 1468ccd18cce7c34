# client-9: `lirra connect` took the sender's UDP port

Found by the client tester. With `udp-listen` in the file, one command blocked all others and the sender.

**Cause.** Its own session bound the configured port.

**Fix.** It uses that address with a free port, unless the flag is on its own command line.

**Tests.** `TestConnectLeavesTheConfiguredPortToTheSender`.
