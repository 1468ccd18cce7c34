# egress-1: DNS retries kept their source port

**Found by** the egress tester, in the fix of field-7: with one of four hashed backends of a name server down, 45 to 56 of 200 connects failed, against 4 at `eb34efd`.

**Cause.** To save descriptors, every retry to a server used the same socket.

**Fix.** A query again has up to three sockets, also for one server. On real processes 5 of 200 connects fail.

**Test.** `TestRetriesUseOtherSourcePorts`.
