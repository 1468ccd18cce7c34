# tooling-5: a drain moved the last relays that a user reaches

- **Found by** the tooling tester.
- **Symptom.** With 4 of 60 relays at port 443, 3 of 31 drains reset the flow of a user behind such a firewall after about 10 s.
- **Cause.** The drain moved the least used relays first, whoever depended on them.
- **Fix.** Each attached user's last relay goes to the end of that order. The rule for the number of relays that stay is unchanged, so a cell with more such relays than it keeps still moves some. A refill is unchanged too: it must take fast relays, which have users.
- **Test.** `TestDrainKeepsARelayOfEachUser`.
- **Cost.** One pass over the attachments per tick of a drain.
