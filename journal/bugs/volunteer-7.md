# volunteer-7: `--port-mapping=false` left a crashed process's mapping

The relay tester killed a mapped relay, and restarted it with that flag.

**Cause.** The stored leases were read only to maintain them.

**Fix.** Such a start deletes them, and requests nothing else.

**Test.** The last part of `TestMappingIsAdoptedAfterACrashAndItsLossIsDetected`.

**Cost.** That start contacts the router despite the flag.
