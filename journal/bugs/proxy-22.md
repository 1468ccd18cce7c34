# proxy-22: UDP associations used up the reserved descriptors

Found by the proxy tester. With 1,024 descriptors and 504 associations, `lirra status` got no answer.

**Cause.** An association has two sockets and counted one. A shared `lirra connect` counted none.

**Fix.** Both wait for their descriptors. An association is refused after 30 s, because all connections might be waiting for their second one.

**Tests.** `TestAssociationCountsBothDescriptors`, `TestSharedFlowCountsItsDescriptor`.
