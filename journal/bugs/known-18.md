# known-18: requests fail in a network with few public relays (open)

**Found by** fleet runs of `few-public-relays.toml` at a load ratio of 0.6, in which users behind a symmetric NAT lost their gateway.

That did not repeat in virtual time at seed 1: no flow was reset or refused at the two larger scales. Requests still time out, less often in a larger cell. We tried no fix.

| Scale | Failed requests (limit 0.1%) |
|---|---|
| 0.07 | 0.34% |
| 0.15 | 0.22% |
| 0.4, with the fixes of [known-11](known-11.md) | 0.013% |

**Test.** `TestScenariosWithKnownIssues`, marked as expected to fail.
