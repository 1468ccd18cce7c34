# history-5: revalidation probes and their echoes exceeded the eviction budget

**Found by** the history tester. A relay that dropped large datagrams only toward users got about 250 bytes/s instead of 150.

**Cause.** The budget charged one packet per probe and echo, because a relay can drop only one. This relay got both, and a small pair, every 11 s.

**Fix.** After a full-size probe without an echo, the next one waits for the budget of all four packets, which takes 25 s.
A session without a healthy path keeps the earlier pace, because its flows depend on these probes. Only the dropped bytes then stay within the allowance.

**Cost.** An honest relay that loses such a probe is unused for 25 s instead of 11 s.

**Test.** `TestRevalidationPairsStayWithinTheAllowance` counts forwarded datagrams too. It failed 200 of 200 seeds before, and none after.
