# stream-11: a flow connected twice to an origin with two addresses (open)

**Found by** the stream tester: after a gateway's pause of 1 s, an origin with a round trip of 400 ms had accepted 107 connections for 100 flows.

**Cause.** A second attempt started after 250 ms, and the kernel completed both before the loop canceled one. Parallel attempts can always do that.

**Failed attempt**, last in `ad96fb5`. Attempts never overlapped. Before one was abandoned, a socket filter dropped further segments and a poll kept a completed handshake. The origin then accepted 100 connections.
But each attempt needs a timeout, and 8 s cannot give eight addresses enough. Two schedules failed on working origins ([egress-4](egress-4.md), [fork-4](fork-4.md)), and the third could not exceed a round trip of 3 s.
A failed connect is worse than an empty connection, so the parallel attempts are back. Nothing after the pause can help, because both handshakes began before it.

**Test.** `TestHandshakesOfOneFlowDoNotOverlap`, marked as allowed to fail.
