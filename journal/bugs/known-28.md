# known-28: no mapping on a router with a disconnected WAN service

The list of known bugs had a router that lists a disconnected WANIPConnection beside a connected WANPPPConnection.

**Cause.** Discovery took the first service.

**Fix.** Of several services, those whose `GetStatusInfo` reports another status than Connected are skipped, and the others are tried in order. Trying alone would not do, because an unused service may accept a mapping.

**Test.** `TestProtocolsShareAnExternalPortOfTheConnectedService`, with a mock of each kind.

**Cost.** One request per service at discovery.
