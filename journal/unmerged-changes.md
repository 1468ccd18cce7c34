# Changes that are not merged

The product code is that of `0fc4b60`, the last to pass every CI stage. Entries that measure `81d8040` include the first three changes below. The diffs are in [prototypes](prototypes/).

| Diff | Gain | Why it is not merged |
|---|---|---|
| `short-heartbeats` (`d89015f`) | Fewer idle bytes | Seed 4 of `TestDownloadsDoNotOverflowTheGatewayLink` loses 3.2% (limit 3%). The gateway's rate control has no margin there |
| `window-clamp` (`81d8040`) | Slow writers see progress sooner, with less code | With it and the next, the mutation check's unmutated `endings` run fails `goodput_to_offered_ratio` in two of two runs. They were not tested apart; this one is the likelier cause |
| `relay-first-traversal` (`6496082`) | Traversal of routers that accept unsolicited input, and its test | The same |
| `unreported-drops-and-writes` | [Stall and eviction fixes](unreported-drops-and-writes.md), and their seeds | Passes lint, tests, race and fuzz stages on top of the previous two. Its final form had no sweep of new seeds |
| `flow-log-size` | A size limit | Passes the same stages, but had no complete CI run |
| `rate-drops-and-routes` | [Flows survive a rate drop](rate-drops-and-routes.md) | Has not run the test suite |
