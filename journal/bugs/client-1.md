# client-1: a blocked writer got no reset while its output was unread

Found by the client tester. After the gateway's death, plain HTTP and `lirra connect` clients that write before they read were still blocked 100 s later.

**Cause.** Only the goroutine that copies the output reported a break, and it was blocked in a write to the client.

**Fix.** A failed write to the flow also ends the connection, after a timeout for the output that has arrived.

**Tests.** `TestFailureReachesAWriterThatDoesNotRead`.

**Cost.** A client that is still writing loses the output that it does not read within 0.5 to 1 s, as with SOCKS.
