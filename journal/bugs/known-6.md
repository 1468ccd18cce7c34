# known-6: about 15 users can take the spare flow table (partly open)

**Found by** the fleet run of `hostile-users-held-flows.toml` with 18,872 flows ([hostile strategies](../hostile-strategies.md)).

**Cause.** Every user may hold 256 flows however full the table is, and peak traffic leaves about 4,000.

**Fix.** The last free flows, one per two users and at most a tenth of the table, are a reserve. As it is used, the limit per user falls in proportion, down to 128.
That protects against users who take their flows when the table is already busy.

**Still open.** Users who took their 256 flows while the table had room keep them, because a gateway promises both that limit and to end no accepted flow. The scenario is of this kind.
One simulated run each, at scale 1 and seed 1:

| Version | Failed page requests | Failed probes | Probe p99 / ideal (limit 1.19) |
|---|---|---|---|
| `eb34efd` | 0 | 0 | 2.39 |
| A reserve down to 64 flows, dropped | 0.09% | 0 | 2.39 |
| Down to 128 | 0 | 0 | 2.36 |

**Tests.** `TestUsersWithManyFlowsLeaveRoomForOthers`; `TestEarlyUsersWithManyFlowsLeaveRoomForThePeak` is marked as expected to fail.

**Cost.** On a nearly full gateway, a user with 128 flows or more can be refused below `--max-user-flows`.

**Why no admission rule ends it.** An open does not show how long its flow will last, and a gateway ends no accepted flow. If a user may hold L flows and S are spare, S / L users can therefore take them all.
With 4,000 spare flows, a limit of 128 would only raise 15 users to 31, and one of 64 already failed page loads. The remedies are more descriptors, or revoking those users.
