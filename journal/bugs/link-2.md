# link-2: with two relays, their death and the directory's delays the report of a push

**Found by** the link tester, who killed the only directory, and both relays 2 s later. Clients were reset 64 to 65 s after a push, against 7 to 8 s before the fix of [known-19](known-19.md). **Open.**

**Cause.** Since that fix, one or two silent relays count as the user's own outage if the directories, silent too, answered in the 40 s before. That extends [known-8](known-8.md) to small windows.

**No fix covers both.** In either fault, every peer that the sender knows stops answering. It must reset idle flows within 10 s in one, and keep them for 60 s in the other.
A killed process may draw an ICMP error, but a dead or blocked host need not. More frequent lookups would only shorten the 40 s, at the directories' expense.

**Decision.** The fix of known-19 stays, because that bug was worse. The frequencies are reasoned, not measured.

| | Without that fix | With it |
|---|---|---|
| Trigger | One ordinary fault: the user's link is down for about 10 s | Every directory and every relay of the window fail within 40 s, as when a censor blocks them together |
| Harm | All idle flows are reset, although they could have continued | Flows that have no path are reset about 57 s later |

Windows of three or more relays already make the same choice.

**Test.** `TestKnownBugs/two-relay-push` is marked. `TestDeathOfTwoRelaysWithoutDirectoryIsNoLocalOutage` requires the prompt reset if the directory died a minute earlier.
