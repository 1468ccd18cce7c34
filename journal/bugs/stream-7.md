# stream-7 = leads-1: blocked uploads broke other users' flows

**Found by** the stream tester at 16 MiB, and by the leads tester with default settings: 38 users of one loop uploaded to an origin that had stopped reading, and all echo flows of another user were reset as stalled.

**Cause.** Each user may hold a share of the memory that is still free. That leaves room for the next user only if buffers drain, and those behind a blocked reader do not. At 32 KiB of free memory no flow got a chunk to send from.

**Fix.**
- A flow that gets no chunk sends from a small buffer of 1 KiB. The gateway sets one aside for each of `--max-flows`. Receiving already worked without memory, by writing straight to the socket.
- The last quarter of a loop's memory stores nothing for blocked readers. Other streams count an eighth of it as free, and datagrams, which expire, all of it.
- The published headroom follows the fullest loop, not the sum.

A separate pool for send buffers was not built: suspended downloads hold those for good in the same way.

**Tests.** `TestBlockedUploadsOfManyUsersBreakNoOtherFlow`, `TestMemoryReserveAdmitsUsersWithoutBuffers`, `TestSmallBufferKeepsContentAndNeedsNoChunk`. On real processes, 0 of 10 echo flows broke with 16 and 40 users at 16 MiB, and with 48 users and 12,033 uploads by default.

**Cost.** The shared memory is smaller by 5% by default, and by a quarter where the memory sets the flow limit. Without chunks a flow sends 1 KiB per round trip.
