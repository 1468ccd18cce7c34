# egress-5: a user's downloads blocked the same user's UDP replies

**Found by** the egress tester: beside 600 downloads, 90% of the replies were dropped with 4 GiB free.

**Cause.** Datagrams had the same share of the send memory that streams fill by reading ahead.

**Fix.** Datagrams may use the user's full share. On real processes 1,415 of 1,482 replies arrive.

**Test.** `TestReadAheadLeavesMemoryForDatagrams`.
