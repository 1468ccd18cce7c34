# api-19, known-27: a relay stayed public without a mapping

The API tester restarted a relay behind a Linux NAT. It was listed as public and asked for no mapping, and no new user could connect. In known-27 a router renewed a mapping that it no longer forwarded.

**Cause.** The gateway probed from one fixed port. The first probe created a conntrack entry in the router, and the checks refreshed it every 15 s, so they passed after the mapping had ended.

**Fix.** `nat.ProbeHost` takes a new ephemeral port at most once a second. A change in the relay alone would not cover a new stateful firewall, and rarer checks would have to outlast an unknown entry lifetime.

**Tests.** `TestMappingIsAdoptedAfterACrashAndItsLossIsDetected` on a Linux NAT, and `TestProbePortChangesWhileSocketsAreAvailable`.

**Cost.** The default probe port is no longer the one after the listen port. A gateway with an explicit `--probe-port` keeps that port, and this weakness (`TestFixedProbePortDetectsAClosedFirewall`, expected to fail).
