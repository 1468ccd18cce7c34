# field-7 (part of leads-10): with the first name server down, one lost datagram failed a connect

**Found by** the field tester and the leads tester: the connect failed after 8 s.

**Cause.** All servers shared three attempts.

**Fix.** Each server gets the query again after 1 s and then every 2 s, on one socket, until the lookup ends.

**Test.** `TestClientResolvesDespiteFaultyServers`.
