# known-19, known-21: outages and pauses reset idle flows

These were documented limits. Directed simulations showed five causes.

| Case | Cause | Fix | Failed seeds before, after |
|---|---|---|---|
| An outage with one or two relays | Their silence never counted as the user's outage | It does if a directory, now silent too, answered a lookup in the 40 s before. Such a window repeats its lookups anyway | Not counted, 0 of 400 |
| An outage at a round trip of 2 or 2.9 s | A confirmation stopped the outage timer of the later keepalives, so the link test began too late | That timer resumes, and keepalives get more frequent from 1.6 s on | 67 of 100, 10 of 200 |
| The same, for about 5 s | All paths waited two round trips at once | The probes of a silent link are spread over that time | 10 of 200, 0 of 200 |
| A gateway's pause of 5 s at those round trips | Its first echoes carry the watermark of the pause's start, and the next took another round trip | It sends one more acknowledgment after 0.25 s | 11 of 100, 0 of 200 |
| A sender's pause beyond its NAT's timeout, at 1.2 or 1.5 s | It renewed its attachments only after a probe's timeout | A pause of 12 s starts an outage at once | 68 of 100, 0 of 200 |

The second fix alone made the gateway's pause worse, at 60 of 100. With a pause of 35 s at 1.5 s, 1 of 150 seeds still fails.

**Tests.** `TestIdleFlowSurvivesOutageWithFewRelays`, `TestDeathOfTwoRelaysWithoutDirectoryIsNoLocalOutage` and `TestIdleFlowOnSlowLinkSurvives…`.

**Cost.** A session with flows sends up to 2.2 keepalives per second at a round trip near 3 s. If the directories and then the last two relays fail within 40 s, a push is reported late, as with more relays.

**A pause beside traffic.** An outage of 6.5 s ended the whole session, about 7.2 s after the pause began. `bf4b6f8` let idle flows keep the watermark's 9.4 s, and 0 of 30 seeds failed instead of 30.
It caused [longer stalls](audit-2.md) and was reverted, so `TestKnownBugs/paused-busy` is marked. With real processes and a pause of 8 s, 8 of 8 idle flows were reset before and none after.
With a second gateway the relays leave after 8 s. With 11 s instead, a pause of 8.5 s reset no flow in 30 seeds, but relays are promised to move after 8 s, so that was not kept.

**Open.**

- A gateway's pause of 9 s resets idle flows. Until it ends, the sender sees the same as after the gateway's death, which must reset them within 10 s.
  The last watermark precedes the pause by up to a keepalive interval of 2 s, so the timeout of 9.4 s covers at most 7.4 s minus a round trip. No interval covers 10 s.
- After an outage, a new flow needs a probe's round trip and its own. At 1.5 s they take the whole 3 s. At 1 s, 100 seeds pass.
