# api-16, core-5: traversal probes exceeded `--rate`

The API tester measured 115 kbit/s at a relay with a limit of 64. The core tester found the same with several users.

**Cause.** Each traversal was paced by a constant, and control datagrams may overdraw the token bucket.

**Fix.** All traversals of a relay share half of its rate. The whole rate would leave nothing for heartbeats and attached users.

**Test.** `TestTraversalsKeepTheRate`.

**Cost.** Below about 230 kbit/s a relay probes fewer ports in the sender's time, so more of its traversals should fail. That was not measured.
