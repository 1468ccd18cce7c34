# leads-9: a CNAME revealed the records of private domains

**Found by** the leads tester: a query for a public alias of `db.internal` returned that name's TXT record, and an HTTPS record with a private address hint.

**Cause.** Only the question's name was checked.

**Fix.** If a name in the answer is private or denied, the user gets only the addresses that a flow could reach, under the question's name. Without such an address in either family the answer is NXDOMAIN,
so existing private names look like missing ones. In every answer, addresses and SVCB or HTTPS hints that the gateway would refuse are removed, including a family without an `--egress-source`.

Names are normalized before the check, because the DNS library interprets escapes such as `\097`. In the host of a connection a backslash is literal.

**Tests.** `TestAnswersAreTheNameServersWithoutDeniedRecords`, `TestNoSpellingReachesADeniedName`.
