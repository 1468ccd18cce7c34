# known-38, known-39: the overload benchmark timed out on a busy host

**Found by** CI: `TestRealProcesses/overload` left a download unfinished after 4 minutes.

**Reproduction.** We stopped every process for half of the time, in random intervals. The goodput was 7.2 Mbit/s without pauses, 6.7 with a mean pause of 10 ms, and 2.9 with 30 ms.
No flow broke, and none waited over 3 s.

**Causes.** The case moves up to 120 MB, so its timeout demanded 4 Mbit/s of wall time, although the test is meant to ignore speeds. We had suspected the gateway's rate estimates alone.
But in virtual time the same pauses leave 3.9 Mbit/s even without pooled relay state, against 3.2 with it.
The gateway's part is that a heartbeat's wait in its socket looked like a queue on the relay's link.

**Fix.** The gateway subtracts the recent peak of its timers' lateness from that delay. With only the gateway paused, seven seeds give 5.4 to 5.8 Mbit/s instead of 3.4 to 5.6.
With all processes paused it gains nothing, so known-39 stays open. The case's timeout is now 15 minutes. Each read still times out after 30 s, and the test now also fails on a wait above 10 s.

**Cost.** A starved gateway overlooks up to 150 ms of a volunteer's queue.

**Tests.** `TestGatewayPausesDoNotLowerRelayRates`. `TestOverloadRefusesFlowsAndBreaksNone` keeps checking the speed, in virtual time.
