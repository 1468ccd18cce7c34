# client-5: `lirra connect` on a TCP socket turned a break into EOF

Found by the client tester. With an accepted socket as standard output, as under inetd, curl exited with 0 after a truncated response.

**Cause.** The exit closed the socket normally.

**Fix.** The socket has a linger time of zero until the origin's EOF. A reader whose input has ended gets that EOF only after its delivery (the rest of proxy-6).

**Tests.** `TestConnectOutputResetsATCPSocketUnlessItIsClosed`.
