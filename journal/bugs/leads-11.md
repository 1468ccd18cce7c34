# leads-11: the Go API reported a DNS outage as "no such host"

**Found by** the leads tester: after SERVFAIL or silence, `DNSError.IsNotFound` was true.

**Cause.** One reason covered every failure of a lookup.

**Fix.** The new `ReasonResolverFailed` maps to a temporary `DNSError`, SOCKS5 reply 4 and status 502. NXDOMAIN for either family still means a missing name.

**Tests.** `TestResolverFailureIsNoMissingName`, `TestResolverFailureIsATemporaryDNSError`.

**Cost.** An older sender reports the new reason as "code 19", with SOCKS5 reply 1.
