# replay-1: relays that a sender had left could fill its table of TCP connections

- **Found by** the tester of clients' records. A sender without UDP that had met 128 such hostile relays refused 80 of 80 opens beside 10 honest relays. `eb34efd` did the same.
- **Cause.** Any frame of a relay renewed its connection, also after its eviction.
- **Fix.** At both ends, a connection now ends 90 s after the sender's last datagram. Closing it at the sender's Detach would miss a relay that claims an attachment which the sender never used. No cost.
- **Test.** `TestRelayCannotKeepAConnectionThatTheSenderNoLongerUses`.
