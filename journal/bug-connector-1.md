# connector-1: `lirra connect` on a TCP socket turned a reset into EOF

- **Found by** the tester of the connectors. After the application reset an unfinished upload, the origin read EOF in 8 of 8 runs.
- **Cause.** The kernel reports a reset once. A write to standard output took it, and standard input, the same socket, then read zero bytes.
- **Fix.** The input's EOF becomes that write's error, unless the reset followed a FIN.
- **Test.** `TestConnectInputReportsAResetThatAWriteConsumed`.
