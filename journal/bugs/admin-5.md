# admin-5: a draining gateway released the relays of flows that it accepted

The admin tester drained the only gateway of a region at a moment without flows. Senders with `--region` then opened flows, which were accepted and broke within 5 s.

**Cause.** `computeRetainedCount` returned 0 if the flow count that a directory had last echoed was 0. That count is stale, and a draining gateway accepts flows until it exits.

**Fix.** The special case is deleted. The cell keeps 12 relays, or half of a small cell, until `Close` redirects them. A fresh count would not do, because a flow can open after the last relay's redirect.

**Test.** `TestDrainWithoutFlowsKeepsRelaysForNewOnes`.

**Cost.** Those relays join other cells only at the gateway's exit.
