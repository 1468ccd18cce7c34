# proxy-12: a datagram that matched a route left in another region

Found by the proxy tester. The routed address had first answered a datagram to an unrouted name.

**Cause.** The region in which an address had first answered took precedence over routes.

**Fix.** A route wins. Only a routed region is remembered for an address, and the flow for it is opened in that region explicitly.

**Tests.** `TestRouteAppliesToAnAddressThatHasAnsweredElsewhere`.
