# Small writes enlarged a gateway's kernel buffers without a bound

ID: stream-14. The stream tester found it.

**Symptom.** An origin sent events of 250 bytes to 100 blocked readers. The gateway's sockets held 91 MB, against a documented 21 MB.

**Cause.** Linux rounds an advertised window up to the unit of its scale, 1 KiB here, and never shrinks it, so smaller segments do not close it.
The buffer is [unlocked between reads](../flow-buffers.md), and the kernel enlarged it for each of them.

**Fix.** At every eighth unread arrival the socket charges the buffer's growth to the budget for windows. Once half of that budget is used, a buffer that has grown by an eighth stays locked. The script now measures 4.7 MB.

**Rejected design.** Always locking caused the stalls of 11 to 24 s that flow-buffers.md describes.

**Test.** `TestSmallSegmentsDoNotGrowAnUnreadBufferBeyondTheBudget`.

**Cost.** A locked buffer drops the excess segments, and their writer resumes only at its next retransmission. That happens only while the budget is half used.
