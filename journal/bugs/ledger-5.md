# ledger-5: without directories, senders lost the relays that moved between cells

**Found by** the ledger tester. Two gateways paused in turn, and 8 of 8 users had no service afterwards.

**Cause.** The standby's candidates refused an attach while they still served the other gateway, and were discarded. They moved to the standby seconds later.

**Fix.** While its lookups fail, a reconnect tries such candidates again, within its limit on attaches. With silent directories that starts only after the first lookup's timeout.

**Test.** `TestSenderFollowsRelaysBetweenCellsWithoutADirectory` failed 50 of 50 seeds before, and none of 100 after.
