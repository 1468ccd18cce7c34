# api-13: UPnP renewed a mapping to the host's old address

The API tester gave a relay a new LAN address. Its requests still named the old one, so it stayed filtered.

**Cause.** The client read its address once, at discovery.

**Fix.** Every request reads the current address. A lease with another target, also one from before a crash, is deleted first, unless the router says that another host has its port by now.
PCP and NAT-PMP identify a mapping by the request's source, so their old leases can only expire.

**Test.** `TestLeaseOfAnOldAddressIsDeletedUnlessAnotherHostHasItsPort`.

**Cost.** One more UPnP search per protocol after an address change.
