# audit-1: a second outage reset the idle flows of a window with few relays

- **Found by** `lirra-audit run --slow-links`, once, in the phase `recovery`.
- **Symptom.** Eight idle flows were reset 8 s into an outage of 12 s, which followed one of 25 s by 16 s.
- **Cause.** With under three paths, a session recognizes an outage of its link only within 40 s of a successful lookup. The lookups of the first outage had failed, and a failure also started the 25 s until the next one.
  The run's log shows that failure as the last lookup's result. It does not show the window's size, but only two relays lost their demand with that sender.
- **Wrong guess.** A first simulation had no failure in 360 runs, because simulated lookups do not cross the user's link.
- **Fix.** A failed lookup that was sent before the end of a reconnect does not start that interval.
- **Cost.** One earlier lookup after such a reconnect, by a window that lacks relays or is busy. An outage that starts before that lookup, within about 4 s of the last, is still not recognized.
- **Test.** `TestIdleFlowWithFewRelaysSurvivesASecondOutage` failed 182 of 200 seeds, and now none of 1,000. Its variant with an interval of 2 s is marked as a known bug. The audit was not repeated.
