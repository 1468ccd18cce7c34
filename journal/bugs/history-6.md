# history-6, core-3, known-17: reconnects on slow links outlasted the flows

**Found by** the history tester: the death of all known relays reset 5 and 11 of 12 flows at a round trip of 500 ms. The core tester found the same for an address change at 1.6 s.

**Causes.** The lookup waited four round trips for cached candidates, plus the next round and a jitter that grows with that wait.
After an address change, the first probe waited for the relay's confirmation of the new address.

**Fix.** On a slow link with flows, the lookup starts once a directory has answered and no relay has within 1.25 round trips. A probe directly follows the answer to a relay's challenge.

**Tests.** `TestFlowSurvivesDeathOfAllKnownRelays` failed 133 of 200 seeds before, and none after. `TestFlowOnSlowLinkSurvivesAddressChange` failed all 200 at 1.7 s, and now one. At 1.65 s it passes 1,000.

[Earlier detection of an outage](known-19.md) later extended that to 2 s: `TestFlowSurvivesAddressChangeAtARoundTripOfTwoSeconds` failed 48 of 50 seeds before, and none of 150 after. At 2.2 s, 10 of 50 fail.

**Open.** A flow has 8.5 s from its write. Detecting the outage takes 0.6 s and 1.25 round trips from the first lost packet, which may be an earlier keepalive.

| Fault | Further round trips | Measured limit |
|---|---|---|
| A new address | Three: challenge, probe and data | 2 s |
| The death of the window | Four, because an attach takes two | 1.4 s |
| The death of all known relays | Over eight: a round without an answer, and three for the lookup | Between 0.5 and 0.7 s |

At 3 s, even three round trips without any time for the detection exceed the 8.5 s. Going further would send data to relays that have confirmed nothing. `TestKnownBugs` has the first and the last case.

**Failed attempt.** A lookup at the start of each outage, at base round trips of 0.6 to 1.2 s, covered the death of all known relays up to 0.95 s.
At 0.7 and 0.9 s, 22 and 40 of 40 seeds failed before, and 0 and 1 of 30 after. It caused [stall-1](stall-1.md) and was reverted.
