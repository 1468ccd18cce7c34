# known-33: two tests that failed once

Both failures are recorded in instruments.md, without their output. Neither could be repeated, so their causes remain inferred.

| Test | Inferred cause | Checked now |
|---|---|---|
| `TestStartNamesTheCauseOfAnError` | It copied a state directory during a background write. The test has closed the relay once before the copy since | `strace` shows no replacement of a file in that directory between the restart and the copy. Four processes repeated the test for 100 s at the lowest priority on a loaded machine, without a failure |
| `TestFirewallThatAllowsOnlyTCPPort443` | A branch that was never released evicted the only relay for loss | 30 of 30 runs pass on a loaded machine |
