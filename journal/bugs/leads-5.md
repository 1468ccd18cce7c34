# leads-5: senders refused flows for up to a minute after their gateway's return

**Found by** the leads tester, after an outage of 70 s of the only gateway, beside a restarted directory.

**Cause.** The directory's answer that it has no table counted as overload, and raised the lookups' backoff to 32 to 64 s.

**Fix.** That answer ends the backoff, and the next lookup has no jitter. The lookup budget still allows only one per 5 s.

**Test.** `TestSenderConnectsSoonAfterItsOnlyGatewayReturns` failed 97 of 200 seeds before, and none after.
