# known-22: requests fail after a region's loss and return (open)

**Found by** the fleet run of `region-lost-ipv4.toml` at scale 10.

**Cause.** In each timeline, one surviving cell rises to a pressure of 0.7 or more while the other has under 0.6. Users move only to a cell below 0.3, and refusals start at 1.

Failed requests in virtual time, with three gateways and seed 1 (limit 0.1%):

| Scale | Version | Displaced probes during the loss | All requests after the return |
|---|---|---|---|
| 0.06 | Unchanged | 2.3% | 6.9% |
| 0.06 | A cell takes users, and sheds none, up to a pressure of 0.6; dropped | 13% | 2.5% |
| 0.15 | Unchanged | 0 | 0.18% |
| 0.3 | With the fixes of [known-11](known-11.md) | 0 | 0.04% |

The attempt only moves the failures. The last row proves no fix: an earlier run at that scale, with the derived number of gateways, failed 2,500 requests from second 120 to 160.

**Test.** `TestScenariosWithKnownIssues`, marked as expected to fail.
