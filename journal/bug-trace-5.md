# trace-5: an outage beyond the NAT timeout evicts honest relays (open)

- **Found by** the tester of clients' records.
- **Symptom.** After an outage of 35 s without a new address, each user evicts 7 to 10 relays whose NATs have a timeout of 30 s.
- **Cause.** The relays' NAT entries have expired. `repeatLostIntroductions` acts only on a new address, and a relay's `handleIntroduction` sends nothing for an attachment that already has the introduced address.
- **Attempts.** None. Both ends could repeat the introduction, or the sender could retire such a member without a quarantine.
- **Test.** `TestOutageBeyondTheNATTimeoutEvictsNoRelay`, marked as a known bug, fails for 6 of 10 seeds.
