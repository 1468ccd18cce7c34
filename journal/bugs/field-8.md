# field-8 (part of leads-10): a DNS response above 1,232 bytes without TC was ignored

**Found by** the field tester and the leads tester: a name with 90 addresses failed after 8 s.

**Cause.** The buffer cut the datagram, which then did not parse.

**Fix.** The buffer has 4,096 bytes, and a datagram that fills it is fetched again over TCP. A malformed response fails its server at once.

**Test.** `TestClientResolvesDespiteFaultyServers`.
