# record-1: a discarded plain HTTP upload ended with EOF

Found by the tester who checked a record of requests. An origin sent 200 kB and closed. The client then wrote for 3 or 20 s, half-closed, read, and saw no error. The fix of ending-3 had caused this.

**Cause.** Input was discarded without a timeout, and the EOF already waited in the kernel behind the unread response.

**Fix.** Plain HTTP and `lirra connect` on a TCP socket decide between EOF and reset only once the output is acknowledged. A client that still writes 7 s after its first failed write is reset.

**Tests.** `TestUploadToAClosedOriginEndsWithResetBehindItsUnreadResponse`, `TestSlowInputIsDiscardedForLessThanTenSeconds`.

**Cost.** Such a client loses its unread output, visibly. An EOF waits for the client's acknowledgment, which its kernel may delay.
