# connector-1, closing-6: `lirra connect` on a socket turned a reset into EOF

- **Found by** the tester of the connectors. After the application reset an unfinished upload, the origin read EOF in 8 of 8 runs.
- **Cause.** The kernel reports a reset once. A write to standard output took it, and standard input, the same socket, then read zero bytes.
- **Fix.** The input's EOF becomes that write's error, unless the reset followed a FIN. The first fix covered only TCP, and the tester of the fixes found the same on a Unix socket (closing-6). The second also applied the output's error to a separate input, and cut a finished upload (exchange-1); it now requires one socket.
- **Test.** `TestConnectInputReportsAResetThatAWriteConsumed`, `TestConnectInputReportsTheConsumedResetOfAUnixSocket`.
- **Partial writes.** On a Unix socket, 1 of 10 such closes still gave EOF: `unix_stream_sendmsg` takes the error while it waits for its next buffer, and then returns only the count. Each write is now at most one buffer, 32 KiB or half of `SO_SNDBUF`, so none is partial. Nonblocking writes would only narrow the race, and would change the descriptor of the parent too (`TestConnectInputReportsAUnixResetDuringAPartialWrite`).
