# upgrade-7: a returning region got half of its relays, and the wrong ones

The upgrade tester restarted all relays while one region was down. After its return that cell stayed empty for 16 s, and then got 6 of its 20 relays and 4 or 5 distant ones.

**Cause.** A relay ranked only the regions that answered at its start, and a refill takes an unranked region for a distant one. The same held for a region that the manifest added later.

**Fix.** A registered relay sends an ObservationRequest to each unranked region every 5 s, and ranks it by the least of three round trips. If it is at least as near as the current one, the relay renews its registration, which carries the ranks and keeps the attachments.
Hellos would not do, because unanswered ones make the relay try another local port. Treating unranked regions as near would move distant relays too.

**Test.** `TestReturningOrNewRegionGetsItsOwnRelays`.

**Cost.** One datagram every 5 s per relay and silent region, or about 2 MB per day.
