# field-7 (part of leads-10): with the first name server down, one lost datagram failed a connect

**Found by** the field tester and the leads tester: the connect failed after 8 s.

**Cause.** All servers shared three attempts.

**Fix.** Three attempts run at a time, each with its own socket, and repeat their query every 3 s. A failed server leaves the rotation.

**Test.** `TestClientResolvesDespiteFaultyServers`.
