# field-6 (part of leads-10): a referral made every name unresolvable

**Found by** the field tester and the leads tester: the first of two name servers offered no recursion.

**Cause.** Any NOERROR was final.

**Fix.** An empty NOERROR without RA, AA or an SOA record is that server's failure, and the next is asked.

**Test.** `TestClientResolvesDespiteFaultyServers`.
