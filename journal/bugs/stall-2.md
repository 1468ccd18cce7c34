# stall-2: a half-closed flow is reset late after its gateway's death (open)

**Found by** the transport tester: at a round trip near 3 s, 7 of 24 idle flows whose origin had half-closed were reset after 10.0 to 10.2 s.

**Cause.** The watermark's timer skips flows that can receive nothing. They end with the session, 6.5 s after the outage's start, and at that round trip an outage starts after about 3.5 s.

**No fix was tried.** Applying that timer to such flows would also reset uploads and blocked readers that now survive a slow link's outages, which needs a wide search of seeds first.

**Test.** `TestHalfClosedFlowOnSlowLinkEndsSoonAfterItsGatewayDies` is expected to fail.
