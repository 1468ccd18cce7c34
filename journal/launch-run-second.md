# The launch run after the stable weights

**Questions.** A replay of recorded delays says that the new weights move a tenth as many users, but it has no feedback. Do they stay stable on real machines, whose delay depends on the moves?
Do the masking and the upgrade in place work across machines? A quarter of the launch size is the least with enough gateways for several slow ones.
At full size: does the run still collapse once sessions back off on a shared queue, and does an upgrade of all 114 gateways keep their flows?
