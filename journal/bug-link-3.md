# link-3: uploads nearly stop for seconds at round trips of 1.2 to 2 s (open)

**Found by** the link tester. On 2 Mbit/s with a queue of 200 ms, 10 of 12 uploads fell below 5% of the link for 8 s after the round trip rose, and 11 of 12 at `e440373`. No bound was broken.

**Cause.** Not established. The bytes in flight reached 950 kB where link and queue hold 560 kB, and some senders then moved to TCP without a policer. No fix was tried.

**No test shows it yet.** The same scenario in virtual time passed all 12 seeds. That harness has no TCP fallback, so we suspect false trials of TCP, as in known-40.
