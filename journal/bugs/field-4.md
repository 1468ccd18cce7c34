# field-4: with `--tun`, `getaddrinfo` returned the wrong canonical name

**Found by** the field tester: answers to address queries had no CNAME record.

**Cause.** The gateway built its response from the cached addresses alone.

**Fix.** The cache also keeps the server's answer and authority sections. The response is those records, with their age subtracted from each TTL, less [what the policy denies](leads-9.md).

**Test.** `TestAnswersAreTheNameServersWithoutDeniedRecords`.
