# ending-4: a request waited for the unread body of another origin

Found by the tester of the fixes to flow endings. Origin A answered without reading a body and stayed open, and the next request, for B, hung. The fix of proxy-6 had caused this.

**Cause.** The proxy waited for the delivery to A before it turned to B.

**Fix.** Only the connection's final EOF waits for the earlier origins.

**Tests.** `TestUnreadBodyDoesNotDelayTheNextOrigin`.
