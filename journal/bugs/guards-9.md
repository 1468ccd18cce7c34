# guards-9: idle UDP flows held memory outside every limit

**Found by** the guards tester: 1,200 idle associations held 261 MiB at `--buffer-memory 32MiB`.

**Cause.** Each socket had a receive buffer of 64 KiB and kept its largest frames. Its pipe, its tables of peers and names, and datagrams that waited for a name were not charged either.

**Fix.** A socket waits with a one-byte peek, and borrows a buffer for each datagram. A queue of whole messages replaces the pipe, also for DNS responses.
`egress.Budget` charges messages, sockets and the growth of the tables to their user, who may hold no more than is still free. Beyond that an open is refused, a datagram is dropped, or a table evicts earlier.

The tester's opens were often refused, and after the first fix only 836 of 1,200 opened. A delivered datagram kept a chunk of 16 KiB for seconds, for its closing delimiter alone. Once that was released, all opened.

**Tests.** `TestIdleUDPFlowHoldsNoBuffer`, `TestUDPFlowsLeavePortsAndMemoryToOthers`, `TestUnreadMessagesAreChargedToTheirUser`, `TestDeliveredDatagramLeavesNoChunk`. On real processes the heap is 12 MiB.

**Cost.** One more system call per received datagram. With `--buffer-memory 16MB` a user gets about 730 UDP flows.
