# The crisis across 30 cells, and an upgrade across machines

**Questions.** One machine runs `crisis.toml` on real sockets only with a few cells. Does it hold when 30 cells with uneven relays are balanced at once?
And do sessions that continue through a restart end the storm of [the last launch run](launch-run-second.md)? One machine never showed that storm, but a run at a quarter of the launch size did.

The smallest cluster for both has 21 machines and 102 cores: ten for gateways, ten for workers and one for the directories.
