# guards-3: users reached services on the gateway's own host

**Found by** the guards tester: UDP to the broadcast address of the gateway's subnet, and TCP to a second address of a prefix on its loopback interface, reached services bound to 0.0.0.0.

**Cause.** The policy knew each interface's address, but not the other addresses that the kernel delivers locally.

**Fix.** It also denies each IPv4 subnet's broadcast address, and on Linux every local, broadcast and anycast route of the local table, which includes `ip route add local`.

**Test.** `TestEveryAddressOfTheHostIsDenied`, in a network namespace.

**Remaining.** Gateways publish single addresses, so one gateway does not know another's local prefixes. `lirra network deny` covers them.
