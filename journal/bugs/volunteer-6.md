# volunteer-6: after a router's restart, UDP and TCP had different ports

The relay tester let another host take the TCP port after a restart of the router. UDP stayed at 443, and TCP got 1024.

**Cause.** The fix of leads-15 moved only a new UDP mapping, and a restored one looks like a renewal.

**Fix.** A renewal also searches for a common port, unless the previous search has failed.

**Test.** `TestPortsThatAnotherHostTakesAfterARouterRestartStayItsOwn`.

**Cost.** Such a conflict changes the relay's listed port.
