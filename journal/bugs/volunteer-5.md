# volunteer-5: an exit deleted another host's UPnP mapping

The relay tester restarted the router of a paused relay, and gave its port to another host.

**Cause.** Only the deletion of a lease that was known to be doubtful checked its owner.

**Fix.** Every UPnP deletion asks for the mapping's target first.

**Test.** `TestPortsThatAnotherHostTakesAfterARouterRestartStayItsOwn`.

**Cost.** One more request per deletion.
