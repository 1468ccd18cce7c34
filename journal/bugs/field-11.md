# field-11: a container got no IPv6 datagram above its MTU

- **Found by** the field tester. 0 of 5 replies of 2,000 bytes arrived.
- **Cause.** The sender wrote one packet, which a router must not fragment.
- **Fix.** It fragments IPv6 datagrams to 1,280 bytes, DNS responses too.
- **Test.** `TestTUNDeliversIPv6DatagramsAboveAContainersMTU`.
- **Cost.** One more write per 1,232 bytes, also for the machine's own sockets: masquerading makes a container's look the same. Waiting for Packet Too Big would lose each socket's first reply.
