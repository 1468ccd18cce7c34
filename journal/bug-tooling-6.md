# tooling-6: users who need port 443 get only cells without such a relay (open)

- **Found by** the tooling tester.
- **Symptom.** With five gateways and two relays at port 443, 2 of 12 users behind such a firewall completed no flow.
- **Cause.** A user has three cells per region, which are selected without regard to ports.
- **Why it stays open.** We tried no change. Every sender's first lookup asks for port 443, so preferring those cells would send all new users to them.
  Doing so only after failures lets a hostile user list more than three cells, and gateways would redirect the user back. A fix must spread such relays over the cells, or tell gateways of this need.
- **Test.** `TestUserWhoNeedsTheHTTPSPortGetsACellThatHasIt`, marked as expected to fail.
