# leads-15: the TCP mapping had another external port than the UDP mapping

The leads tester let another host hold the external UDP port. The relay was listed at the next port, where TCP was not mapped.

**Cause.** Two goroutines mapped the protocols independently.

**Fix.** One `Mapping` requests TCP at the port that UDP got. If that TCP port is taken, the UDP mapping moves to TCP's port, up to four times.

**Test.** `TestProtocolsShareAnExternalPortOfTheConnectedService`.

**Cost.** The requests are sequential, so a UPnP mapping is reported one search, or 1.5 s, later.
