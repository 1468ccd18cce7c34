# stream-8: a small push on many flows reset them at a small memory limit

**Found by** the stream tester: with `--buffer-memory 16MB`, a push of 100 bytes on 2,000 flows reset 298 to 687 of them.

**Cause.** Each push held a chunk of 16 KiB, and a session could use only half of its loop's memory, so 123 flows advanced per round trip. Admission had assumed four turns for all flows.

**Fix.** The [small buffers](stream-7.md): no flow waits for memory any more.

**Test.** `TestPushOnEveryAdmittedFlowNeedsNoChunk`. On real processes all 2,000 pushes arrive within 3.7 s.
