# proxy-10: a paused reader lost the end of a plain HTTP response

Found by the proxy tester. A reader that paused for 400 s got 237 of 300 kB and a reset.

**Cause.** A response counted as complete once the kernel had it. The idle timeout then closed the socket, and the kernel resets a closed socket whose bytes stay unacknowledged.

**Fix.** A connection with unacknowledged bytes is not idle, and no ending closes it before they are acknowledged or the client has failed.

**Tests.** `TestHTTPConnectionStaysOpenUntilItsResponseIsAcknowledged`.

**Cost.** A paused reader keeps its descriptor and handler.
