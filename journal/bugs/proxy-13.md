# proxy-13: datagrams arrived up to 5.9 s late

Found by the proxy tester. They were the first to a region whose gateway had paused.

**Cause.** Their age counted only from the flow's open. The same held for the wait in the proxy's socket during a pause of the sender, and for the gateway's name lookup.

**Fix.** Datagrams wait for the open in a queue with timestamps, and the proxy reads the kernel's arrival time. Both drop those older than 0.75 s. Windows has no arrival times.

**Tests.** `TestDatagramsExpireWhileTheirFlowOpens`, `TestDatagramThatWaitedInTheSocketIsDropped`.

**Cost.** Above a round trip of 0.75 s, the first datagram to a further region is dropped.
