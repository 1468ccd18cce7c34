# leads-12: a gateway with IPv6 disabled reported origin failures as overload

**Found by** the leads tester: an idle gateway answered 1 and 503 for an IPv6-only origin.

**Cause.** `connect` returns EADDRNOTAVAIL both without a free port and without a source address.

**Fix.** After that error the gateway connects a UDP socket, which sends nothing and fails in the same way only without a source address. The network is then unreachable.
The same holds for a removed `--egress-source`, and a name server of a disabled family no longer counts as overload.

**Tests.** `TestDisabledIPv6IsAnUnreachableNetwork`, `TestRemovedSourceAddressIsNoOverload`.
