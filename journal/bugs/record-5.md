# A slow reader that writes to a closed origin loses the rest of its download

ID: record-5, the part of [stream-1](stream-1.md) that [ending-1's fix](ending-1.md) brought back. The tester of clients' records found it. **Open.**

**Symptom.** An origin sent 170 to 260 kB and closed. Clients that wrote one byte and read 6 to 40 kB/s got 123 to 154 kB. `eb34efd` and a direct connection lose those bytes too.

**Cause.** The written byte is lost, and only a reset can say so. The sender resets after 0.5 s if the FIN is already in its kernel, and otherwise after 8 s in which the reader has opened no window.

**Why it stays.** stream-1's first fix delivered these downloads, and so hid lost uploads (ending-1 and ending-2). A queued FIN cannot be withdrawn,
and a reader that opens no window looks like one that only writes. This loss is visible, and those were not.

**Test.** `TestSlowReaderThatWritesToAClosedOriginGetsAllBytes`, marked as a known failure.
