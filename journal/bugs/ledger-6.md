# ledger-6: a gateway's pause of 5 s resets idle flows at a long round trip

**Found by** the ledger tester: all 8 idle flows at 2.5 and 2.8 s, each beside an active flow.

**Cause.** Bytes that a gateway reads just after a pause date from its start, and hold the watermark there until the sender confirms them.
On the sender's clock, the next watermark arrives after the pause and about two round trips. That reaches 9.4 s at a round trip of 2.2 s.
Of 50 seeds, none fails at 1.8 s, 13 at 2 s and 46 at 2.2 s.

**Failed attempts.** [One more acknowledgment after the pause](known-19.md) helps only a session in which no flow waits, and the script still lost 8 flows.
We then suspected the gateway's other reasons to date bytes back, and delayed that acknowledgment until they had ended. The script lost 9.

**Fix.** A packet with overdue announcements ends with a second acknowledgment header, whose watermark omits the waits that this packet announces.
A sender that reads it has read them, so it needs no confirmation first. That costs a few bytes, and needs no new frame.

**Test.** `TestIdleFlowOnSlowLinkSurvivesGatewayPauseBesideAPush` failed 40 of 40 seeds at 2.5 s before, and none at 2, 2.5 or 2.9 s after.
With real processes at 2.5 s, 11 of 11 idle flows were reset before and none after, three of them at senders of `eb34efd`.

**Cost.** A gateway that receives nothing probably [exceeds the stall bound](audit-2.md) more often.
