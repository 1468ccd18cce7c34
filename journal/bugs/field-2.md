# field-2: closed UDP sockets used up the flow limit

- **Found by** the field tester. After 300 queries from separate sockets, TCP failed for 106 s with `--max-user-flows 256`.
- **Cause.** A closed socket kept its flow for 2 minutes.
- **Fix.** While UDP flows exist, the sender lists the machine's sockets every 2 s, and ends the flows of closed ones after their queued datagrams. Ports that a NAT has assigned count as open.
- **Test.** `TestTUNEndsOnlyTheFlowsOfClosedUDPSockets`.
- **Not covered.** The close of a container's or a phone's socket is invisible until a datagram is refused. Ending such flows early would take the address from live sockets.
- **Failed attempt.** Looking for the NAT entry at every check. The device tester showed (device-4) that it expires after 30 idle seconds, so the first result is kept.
