# history-6, core-3, known-17: reconnects on slow links outlasted the flows

**Found by** the history tester: the death of all known relays reset 5 and 11 of 12 flows at a round trip of 500 ms. The core tester found the same for an address change at 1.6 s.

**Causes.** The lookup waited four round trips for cached candidates, plus the next round and a jitter that grows with that wait.
After an address change, the first probe waited for the relay's confirmation of the new address.

**Fix.** On a slow link with flows, the lookup starts once a directory has answered and no relay has within 1.25 round trips. A probe directly follows the answer to a relay's challenge.

**Tests.** `TestFlowSurvivesDeathOfAllKnownRelays` failed 133 of 200 seeds before, and none after. `TestFlowOnSlowLinkSurvivesAddressChange` failed all 200 at 1.7 s, and now one. At 1.65 s it passes 1,000.

**Open.** A flow has 8.5 s, of which detecting the outage takes 0.6 s and 1.25 round trips. An address change then needs three more: challenge, probe and data. That ends at a round trip of 1.85 s.
A cached relay needs four (1.5 s), and one from a lookup seven (0.95 s). Going further would send data to relays that have confirmed nothing. `TestKnownBugs` has both cases.
