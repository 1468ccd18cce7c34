# field-5 = leads-8: unanswered DNS queries blocked all others

**Found by** the field tester and the leads tester: after 300 queries for one unresponsive name, or during 40 per second for different ones, working names failed.

**Cause.** Each such query held one of the sender's 256 slots, and one of the user's 128 at the gateway, for 8 s.

**Fix.** At the sender, equal questions share one flow, and at 256 flows a lookup older than 3 s yields its slot. With that alone, the leads tester's case still failed.

At the gateway, a lookup counts toward the 128 only for its first 250 ms. Beyond 8, a user runs fewer lookups per family than remain of [a shared limit](egress-3.md).
Queries for other records than addresses now share this mechanism as a third family, instead of failing at 128.

**Tests.** `TestUnansweredLookupsYieldTheirSlotsOnlyWhenNeeded`, `TestTUNAnswersBeforeUnansweredQueriesTimeOut`, `TestUnansweredNamesDoNotBlockTheirUser`, `TestRunningLookupsOfAllUsersAreBounded`.

**Cost.** A lookup that yields its slot gets SERVFAIL. One user can have 1,024 queries per family pending at the name server, instead of 128.
