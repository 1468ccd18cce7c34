# known-23: full-size probes reached a blackhole after the eviction bound

**Found by** a sweep of seeds: six runs of the degraded gateway tests exceeded the allowance.

**Causes.** A full-size probe that left just before the lease's end arrived after the 15 s, because the one-way delay was over 3 s.
And a path that ended in an outage was not charged for the gateway's large packets, because no path report had listed them.

**Fix.** A probe is small once the lease ends within a round trip. A path that ends in an outage with a large unvalidated packet is charged as if the gateway had listed it.

**Cost.** Such a relay can be revalidated up to 11 s after the path's end, instead of 11 s after the sender's last large packet.

**Tests.** `TestProbeIsSmallIfItsLeaseEndsWithinARoundTrip`, `TestPathThatEndsInAnOutageIsChargedForTheGatewaysPackets`, and the six seeds.
The four tests pass 1,000 new seeds each, which proves little: one run in 20,000 had failed.

**Open again.** Seed 60000538 of `TestDegradedGatewayWithLocalOutages`, 1 of 2,000 new ones, sends a dropper a full-size packet 17.2 s after its first drop, while the delay varies by seconds. It is marked, and was not traced.
