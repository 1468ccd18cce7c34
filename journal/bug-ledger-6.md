# ledger-6: a gateway's pause of 5 s resets idle flows at a long round trip (open)

**Found by** the ledger tester: all 8 idle flows at 2.5 and 2.8 s, each beside an active flow.

**Cause.** Bytes that a gateway reads just after a pause date from its start, and hold the watermark there until the sender confirms them.
On the sender's clock, the next watermark arrives after the pause and about two round trips. That reaches 9.4 s at a round trip of 2.2 s.
Of 50 seeds, none fails at 1.8 s, 13 at 2 s and 46 at 2.2 s. Only a watermark that names the waiting flows could spare the idle ones, which changes the protocol.

**Failed attempts.** [One more acknowledgment after the pause](bug-known-19.md) helps only a session in which no flow waits, and the script still lost 8 flows.
We then suspected the gateway's other reasons to date bytes back, and delayed that acknowledgment until they had ended. The script lost 9.

**Test.** `TestKnownBugs` has the case.
