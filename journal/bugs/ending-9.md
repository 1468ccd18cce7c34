# ending-9: a routed name moved another UDP conversation

Found by the tester of the fixes to flow endings. One datagram to a routed name moved a conversation with another port of its unrouted address to that region. The fix of proxy-12 had caused this.

**Cause.** An answer extended the route to the whole address.

**Fix.** It extends only to the address and port that answered.

**Tests.** `TestRouteOfANameDoesNotMoveAnotherPortOfItsAddress`.
