# known-8: silent relays counted as the user's own outage

This was a documented limit, which the history tester showed on real processes. With UDP blocked and all relays cut off, a push on an idle flow was reported after about 65 s.

**Cause.** Only a directory's answer over UDP could show that the user's link worked.

**Fix.** A sender on TCP starts a lookup if no relay answers the first round of a reconnect. Its answer counts as that evidence, [unless it is late](link-1.md). The script's push is reported after 7.3 s.

**Cost.** One early lookup per outage of such a sender.

**Test.** `TestSenderWithoutUDPTellsDeadRelaysFromItsOwnOutage` passes 200 seeds of each fault.

**Open.** If all relays and directories fall silent at once, a sender receives the same as without a link, and must keep its idle flows for 60 s. Only a host outside the network could tell the two apart.
`TestKnownBugs` has that case. By calculation, the lookup's three round trips also miss the 10 s from a round trip of about 1 s.
