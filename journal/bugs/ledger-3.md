# ledger-3: dead TCP connections excluded their own users after a NAT's restart

- **Found by** the tester of recorded histories. 15 of 16 users behind one address, with UDP blocked, lost their flows and had no service for about 55 s.
- **Cause.** A relay takes 16 connections per address, and the dead ones counted until their timeout.
- **Fix.** At either connection limit, the relay probes the silent connections and removes those whose TCP does not acknowledge. Replacing the oldest would let a neighbor behind the same NAT end live connections.
- **Test.** `TestOnlyDeadConnectionsGiveWayAtTheLimit`.
- **Cost, open as exchange-3.** If more than 16 users share the address, one whose link fails for 4 s loses its connections to those who wait, and its idle flows are reset: 4 of 4 runs, against 2 of 4 before.
  For those seconds a relay cannot tell an outage from a NAT's restart, after which the flows have 10 s. `TestConnectionAtTheLimitSurvivesAShortOutage` is expected to fail.
