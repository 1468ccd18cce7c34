# fork-7: a failed deletion of a crashed process's mapping was not repeated

The fork tester restarted a relay with `--port-mapping=false` while the router's UPnP was down. The old mappings remained after the relay's exit.

**Cause.** The fix of volunteer-7 made one attempt.

**Fix.** The deletion is repeated with the backoff of requests, and at the exit.

**Test.** `TestFailedDeletionOfAnAdoptedLeaseIsRepeated`.

**Cost.** That exit can wait for the router.
