# ledger-3: dead TCP connections excluded their own users after a NAT's restart

- **Found by** the tester of recorded histories. 15 of 16 users behind one address, with UDP blocked, lost their flows and had no service for about 55 s.
- **Cause.** A relay takes 16 connections per address, and the dead ones counted until their timeout.
- **Fix.** At either connection limit, the relay probes the silent connections and removes those whose TCP does not acknowledge. Replacing the oldest would let a neighbor behind the same NAT end live connections.
- **Test.** `TestOnlyDeadConnectionsGiveWayAtTheLimit`.
