# link-1: over TCP, a brief return of the link reset idle flows

**Found by** the link tester: a return of 0.2 s, 9 to 11 s into an outage, ended 5 of 70 sessions. The fix of [known-8](known-8.md) caused it.

**Cause.** A lookup's answer counted as the link's return, which leaves a session 4 s. Lookups are rare, so the same answer also postponed the next silence by 6.5 s.

**Fix.** That rule is undone after the first 2.5 s of an outage. A lookup can show that the link was not the outage's cause, but only a datagram shows its return.
The script now resets 0 of 70 flows, and that of known-8 reports its push after 6.8 s.

**Test.** `TestSenderWithoutUDPTellsDeadRelaysFromItsOwnOutage/brief-return` failed 10 of 10 seeds before. All three cases of that test pass 200 new seeds.

**Cost.** If all relays of a sender on TCP die and no lookup succeeds in that time, a push is again reported after about 65 s. The rollback tester measured 53 s (rollback-4, open; `TestSenderWithoutUDPReportsAPushAfterItsRelaysDiedInAnOutage`).

**Remaining risk.** By reading, a return within those 2.5 s that passes a lookup but no relay's answer still ends the session. With the script's return moved to between 1.5 and 6.5 s, 0 of 70 flows were reset.
