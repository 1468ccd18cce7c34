# proxy-18: 8 MB per connection without a password

Found by the proxy tester. An unfinished head of 320,000 bytes in lines of 2 bytes took 8 MB.

**Cause.** Each field was a string of its own, which kept an earlier buffer of the growing head alive. Lists of values had a similar overhead.

**Fix.** A head is one string, and fields and values are iterated. At most 64 connections at a time read a head beyond 32 KiB; while others wait, those without a password are reset after 2 s.
A pipelined request no longer retains its request line, and a message of `lirra connect` has a size limit.

**Tests.** `TestShortFieldsAndValuesTakeLittleMemory`, `TestClientsWithoutThePasswordHoldFewLargeHeads`.
