# origin-1: an upload that the origin's TCP does not acknowledge stalls beyond the bound (open)

**Found by** [the independent check](../independent-check.md#after-the-restarts-and-the-masks): one upload waited 18 s behind a congested gateway link.
We infer a retransmission timeout of the connection to the origin, because no packet trace exists.

**Cause.** The gateway confirms bytes that it has written to the origin's socket, which stops the sender's timer. No timer then covers them but the dead peer's 60 s.

**Not built.** The gateway could reset a flow whose kernel has retransmitted for 8.5 s into an open window. That needs `TCP_INFO` at each poll of the delivered offset, because an origin that
does not read is no stall. The bound would also have to count from the application's write. It would reset connections that a direct one survives, and cannot do the same for a download.

**Test.** `TestUploadThatTheOriginDoesNotAcknowledgeIsReset`, marked as expected to fail. It fails on every seed.
