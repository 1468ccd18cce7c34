# proxy-7: `lirra connect` withheld EOF on a shared socket

Found by the proxy tester. Under `socat EXEC`, standard input and output are one socket, and its reader never got the origin's EOF.

**Cause.** Closing descriptor 1 does nothing while descriptor 0 holds the socket.

**Fix.** The command shuts a socket down for writing. It also closes standard error if that is the same pipe as standard output.

**Tests.** `TestConnectOutputEndsWhileAnotherStreamSharesIt`.

A terminal has no EOF to pass on. There the command still runs until its input ends.
