# ledger-4: the first flow after five idle minutes was refused on a slow link

**Found by** the ledger tester: for 5 of 6 users at round trips of 0.7 and 1 s, after all relays had restarted.

**Cause.** The resumed window gave its old candidates four round trips before a lookup. Over TCP, the open's timeout also ignored the round trip, whose last sample had expired.

**Fix.** Above a round trip of 300 ms, a window resumes with a lookup. An open's timeout follows the last sample, whatever its age.

**Failed attempt.** A lookup after the first unanswered round passed the simulation. On real processes it left one refusal, and one open that took 11.6 of its 12 s.

**Cost.** At most one lookup per 5 minutes of such a sender.

**Test.** `TestFirstFlowAfterIdlenessFindsNewRelays` failed 86 of 150 seeds before, and none of 300 after.
