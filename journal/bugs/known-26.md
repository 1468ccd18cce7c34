# known-26: a flash crowd causes more lookups than planned (open)

**Found by** fleet runs of `flash-crowd.toml`.

**Cause.** The metric also counts the relays that a gateway offers through a session. Of 218 events in one run, where the limit allows 148, about 196 were offers after the three bursts.
Only 20 were requests to a directory. A lower quota of offers has not been tried.

Two earlier guesses were wrong, in one run each at scale 0.1 and seed 1:

| Version | Lookups per user and second (limit 0.0033) |
|---|---|
| Unchanged | 0.0054 |
| No redraw in the first eight busy seconds, which saves cached candidates; dropped | 0.0051 |
| No lookup after an attach times out; dropped | 0.0054 |

No request fails in these runs.

**Test.** `TestScenariosWithKnownIssues`, marked as expected to fail.
