# proxy-15: the first flow of a route needed a directory

Found by the proxy tester. A running sender refused it after the directory had died.

**Cause.** A route's exit was created at its first flow.

**Fix.** Every route's exit connects at the sender's start.

**Tests.** `TestFirstFlowOfARouteNeedsNoDirectory`.

**Cost.** One lookup per routed region at the start, and a session that is suspended after 5 idle minutes.
