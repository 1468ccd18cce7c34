# field-9 (part of leads-10): a name server without EDNS made every name unresolvable

**Found by** the field tester and the leads tester: the server answered FORMERR.

**Cause.** Every query had an OPT record.

**Fix.** A failed query is repeated without it, and so is every other retransmission. An error response need not repeat the question.

**Test.** `TestClientResolvesDespiteFaultyServers`.
