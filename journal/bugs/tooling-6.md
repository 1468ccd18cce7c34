# tooling-6: users who need port 443 got only cells without such a relay

- **Found by** the tooling tester.
- **Symptom.** With five gateways and two relays at port 443, 2 of 12 users behind such a firewall completed no flow.
- **Cause.** A user has three cells per region, which are selected without regard to ports.
- **Fix.** After a failure, such a user also gets one cell that has a relay at that port, if none of the three has. Before, 1 to 3 of 12 users stayed unserved in three runs; afterwards none.
- **Test.** `TestUserWhoNeedsTheHTTPSPortGetsACellThatHasIt`.
- **Cost.** In that situation, a hostile user can list a fourth cell per region.
- **Rejected.** Preferring those cells at once: every sender's first lookup asks for port 443, so they would get all new users.
