# An echo test once stopped after 5.7 of 16 MB

ID: known-31. CI showed it once in `TestEchoEndsWithEOFAfterEveryByte/accepted`. We could not repeat the hang.

We ran its `accepted` and `dialed` cases for 110 s each at three commits, in namespaces of their own on a busy host, and read the kernel's counters.

| Code | Runs | Longest (s) | Receive-queue drops | Retransmission timeouts |
|---|---|---|---|---|
| Before `473d9ee` | 392 | 0.51 | 0 | 0 |
| Before `ae97e2e` | 254 | 2.13 | 185 | 177 |
| With the [fix for small writes](stream-14.md) | 436 | 0.47 | 0 | 0 |

**Likely cause.** From `473d9ee` until `ae97e2e` the socket shrank its buffer before each read, and the kernel dropped segments that it had permitted. Seven consecutive timeouts would exceed the test's 20 s.
That is an inference: no run had so many. `ae97e2e` removed the drops, and `dial_linux_test.go` checks that a shrinking window keeps its buffer. Nothing was changed.
