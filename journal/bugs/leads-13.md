# leads-13: reserved ports made an idle gateway refuse flows

**Found by** the leads tester: with `ip_local_reserved_ports=49152-65535`, 11 to 32 of 300 flows were refused.

**Cause.** A connect searches three random blocks of 128 ports, and all three could be reserved.

**Fix.** A block has 128 unreserved ports. After a failed attempt the list is read again, at most once per second.

**Test.** `TestConnectSkipsReservedPorts`. On real processes 0 of 300 flows are refused.
