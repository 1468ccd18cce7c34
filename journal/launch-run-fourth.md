# The launch run with two workers per cell

**Questions.** In [the last run](launch-run-third.md), eleven workers' tunnels had nearly all failures, after their cells' users had moved. A gateway now [measures its own link](own-link.md) before it gives up users, and [senders stay at the floor](sudden-queues.md) behind a queue.
Two workers per cell halve the worst load of a tunnel, which no real user shares with a whole cell. With those, and with the gateways' machines as they come, is a run at launch size valid, do the promises hold, and which targets remain missed?
