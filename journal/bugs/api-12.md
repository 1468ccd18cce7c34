# api-12, core-6: users on TCP made a relay exceed its cap and rate

The API tester measured 105% of the cap with 5% loss. On slow links, the core tester measured up to 2.50 MB at a cap of 2 MB, and 432 kbit/s at a rate of 400.

**Cause.** A datagram was charged a constant 80 bytes. That omits retransmissions, and the second segment of a full-size datagram.

**Fix.** The relay samples `TCP_INFO` of each connection every 20 to 500 ms and at its end, and charges the excess to the cap and the rate. Halfway into the cap's margin it resets its connections, which ends their retransmissions.
The core tester's script now measures 1.95 MB and 378 kbit/s.

**Tests.** `TestDataCapCountsTCPRetransmissionsInTheLocalZone`, `TestOverheadDelaysForwardedDatagrams`.

**Cost and limits.** One system call per sample. After a loss, the opposite direction's headers count at their maximum size. The kernel does not report the payload of received duplicates, and systems other than Linux still have only the constant (`TestPortableSocketMeasuresItsTraffic`, expected to fail).
