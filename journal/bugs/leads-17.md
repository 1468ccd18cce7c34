# leads-17: a flow to a name with two trailing dots survived `deny`

**Found by** the leads tester, with a name in the gateway's hosts file.

**Cause.** `NormalizeHost` removed one dot per call. The lookup normalized more often than the check of open connections.

**Fix.** It removes all trailing dots, so it is idempotent for the deny list, routes and UDP alike.

**Test.** `TestNoSpellingReachesADeniedName`.
