# The launch run after the hold and the continued sessions

**Questions.** [The last run](launch-run-second.md) had queues of up to 100 s in its tunnels, and its upgrade broke 5% of the flows. Since then the credit holds behind a sudden queue, sessions continue through a restart, and the harness keeps the origin proxies' reports.
All of that passes on 21 quiet machines. Only 256 machines have had slow hosts and long queues together. Is a run there now valid, does it keep the stall bound, and what still fails?

**A further question, for 270 machines of one core.** Two worker machines per cell would halve the worst load of a tunnel, but make over 256 machines. Such a network connects two machines only when they first exchange a packet.
How long does that packet wait, alone and when many machines start at once?
