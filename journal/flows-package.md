# The flows' package

**Problem.** `transport` was one package of 50 files, and each could write any field of a flow. The control loop, resumed flows and the scheduler are all about to change, and each of them touched flow state directly.

**Decision.** `transport/flows` owns opens, buffers, credits, stall timers and endings. The session holds a `flows.Table`, and the table reaches the session through one interface of 14 methods.
What decides *when and where* a packet leaves stayed in the session: the demand of a turn, the number of repair symbols and copies, and the pace of progress rounds.

| Option | Why not |
|---|---|
| Export the fields that the session reads | It moves files and enforces nothing |
| Move the scheduler's queues too | The scheduler is about to be replaced. Its queues are `flows.Queue`, so it needs no link field of a flow |
| Name the package `flow` | About 300 variables have that name |

**Check.** The digests of all datagrams of 120 seeds of `TestRandomFaults` are equal before and after. `Session` and `Flow` stay in their size classes, and a steady transfer still allocates nothing.

**What went wrong.** The counters of flows became an embedded struct. JSON flattens that, but the fleet's reflection did not, so `sender.transport.broken_flows` read as zero. No test had named that counter; one does now.
