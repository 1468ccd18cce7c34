# upgrade-8: `users` missed an invitation that was shared across gateways

- **Found by** the upgrade tester.
- **Symptom.** Two senders in two regions were not listed, and a user's traffic was ranked per cell.
- **Cause.** Each gateway dropped its users with one session, and the directory never summed a user's rows.
- **Fix.** Gateways also list the users whose main session they hold. The directory finds the duplicates, and asks again for the rows of these and the heaviest users.
- **Test.** `TestReportSumsAUserOverItsCells`.
- **Cost.** About 21 bytes per connected user and report, and a second round of queries.
- **Limit.** Sessions with a required region do not count across gateways, because one sender with routes has the same. After a failover, a user can be listed for 10 s.
