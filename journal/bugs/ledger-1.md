# ledger-1, ledger-2: a window emptied while the directories were silent or stale

**Found by** the ledger tester. With ordinary restarts of relays, most users lost their flows and got no service again.

**Cause.** A sender asked its gateway for candidates only after a lookup had failed. With silent directories that takes 20 s (ledger-1).
Directories that the gateway cannot reach keep answering from its old table, so no lookup failed (ledger-2).

**Fix.** For 30 s after an eviction, a window also asks its gateway if it stays below its minimum for longer than a lookup may be delayed, or once its failed attaches exceed the successful ones by eight.
It keeps to the gateway's rate limit.

**Test.** `TestFlowOutlastsAllRelaysWhileDirectoriesDoNotHelp` replaces all relays within 2 minutes. Failed seeds with silent directories:

| Version | 12 relays | 80 relays |
|---|---|---|
| Before | 50 of 50 | 50 of 50 |
| Below the minimum | 0 of 100 | 21 of 100 |
| Also after failed attaches, at or below the minimum | 0 of 100 | 2 of 100 |
| **Also after failed attaches, at any size** | 0 of 100 | 1 of 100 |

With a stale table, 0 and 1 of 100 fail. If the last members exit within seconds and no directory helps, nothing can reach the gateway.
The simulated gateway had stopped building its own table in a partition, which the real one does not.

**Cost.** Up to about 1 kB per 22 s through the relays of such a window. One run of `idle-or-dead` at scale 0.15 had an idle overhead of 136 bytes/s, against 141.
