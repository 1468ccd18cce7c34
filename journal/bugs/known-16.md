# known-16: a full flow table stays full after a surge (open)

**Found by** the fleet run of `overload.toml` with one gateway ([test changes](../test-changes.md)).

**Cause.** Flows that were admitted during the surge linger, and a gateway ends no accepted flow.

**Attempts**, one simulated run each at scale 0.3, seed 1, with 5,662 flows:

| Version | Goodput / capacity (75%) | Starved users (5%) | Failed afterwards (0.1%) |
|---|---|---|---|
| `eb34efd` | 75.9% | 10.3% | 8.2% |
| [A reserve for users with under 128 flows](known-6.md), kept | 75.8% | 9.7% | 8.8% |
| The same for under 64 flows, dropped | 76.2% | 10.1% | 6.8% |
| With 64, also keep that reserve empty while opens arrive 1.5 times as fast as flows end, dropped | 69.2% | 11.3% | 7.8% |

The table needs room for twice the peak, as the capacity guide says.

**Test.** `TestFlowTableHasRoomAfterASurge`, marked as expected to fail.

**Why no admission rule ends it.** In that test, all users hold equally many idle flows, and the refused download's open looks like theirs.
Room for it needs either the end of an accepted flow, which the gateway promises not to cause, or refusals while the table has room. The last attempt above did that, and lowered goodput without a gain.
