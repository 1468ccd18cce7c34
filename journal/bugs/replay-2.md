# replay-2: a sender never replaced its lost traversed paths (resets still open)

**Found by** the tester of clients' records. Behind a symmetric NAT and without public relays, a restart of that NAT or the death of two relays reset all flows. 30 of 30 opens were refused a minute later.

**Cause.** A reconnect evicts no member, and `needsTraversal` counted the silent ones as attached.

**Fix.** A traversal starts once fewer than two members have answered a reconnect for 1.2 s. Without a session or another candidate, the relays of silent pairs become candidates again.

| Failed seeds of 200 | Before | After |
|---|---|---|
| No session 40 s after an outage of 70 s with a new address, in cells of 2 and of 36 relays | 200, 200 | 0, 0 |
| An idle flow is reset by a new address | 148 | 3 |
| By the death of the window's relays | 145 | 5 |
| By an outage of 15 s with a new address | 200 | 34 |

**Failed attempts.** With the usual wait of 2 s before a traversal, the last three rows had 20%, 16% and 99% failures. A first fix covered only a window with a session, and the script still had 10 of 30 refusals.
Releasing silent pairs although other candidates remained discarded working pairs during the user's own outage.

**Cost.** Such a sender can start a needless traversal when loss hides its relays' answers for 1.2 s.

**Open.** A traversal takes at least 2 s and depends on chance. One that needs the relay's later probes takes over 7 s, which no flow has left. The script therefore still loses some idle flows.
The delay between failed traversals doubles up to 256 s, and only a success resets it.

**Tests.** `traversed_paths_test.go`. The outage of 15 s is expected to fail.
