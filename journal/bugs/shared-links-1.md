# shared-links-1: false outages behind saturated shared links reset flows

**Found by** `TestLaunchBehindSharedLinks`: 0.11% of the flows broke, against 0.03% with `eb34efd`, in one run each.

**Measure.** The same links with `peak.toml` at scale 0.2, their rate halved from second 20 to 50, and the end at 55. A run has about 6,300 flows.
On seeds 2 to 7, `eb34efd` reset 78 flows of 52 users, and `d06a76b` reset 195 of 86. One user can lose dozens of flows, so the count of users varies less.

**Cause.** A bisection by the count of attaches, which rose from 21,000 to 27,000, ended at `5902e40` ([known-19](known-19.md)).
It resumes the outage timer of the keepalives in flight after a confirmation, with the estimated round trip. Behind a growing queue that estimate is too short, and the timer expired as early as 0.6 s after the confirmation.
In one run senders started 2,256 outages under the overload, instead of 832 without that timer. Each suspends all paths, and adds probes and attaches to the overload.

**Fix.** The timer does not resume if the confirmed packet was itself later than the estimate allows, or if the link is not slow. The next keepalive starts it, as in `eb34efd`.

| Seeds 3, 6 and 8 to 11 | Before | After | `eb34efd` |
|---|---|---|---|
| Reset flows | 170 | 66 | 105 |
| Their users | 93 | 46 | 69 |
| Attaches per run | 28,200 | 23,900 | About 22,000 |

Seeds 3 and 6 also guided the bisection. The other four went from 118 to 46 flows.
The tests of idle flows on slow links (100 new seeds each), the field tests (1,000 each), and those with random faults or local outages (300 each) have the same failures before and after.

**Cost.** After a late confirmation, a real outage starts up to one keepalive interval later.

**Wrong guesses and other attempts.** Neither the removal of the common limit for the gateway's link nor the more frequent keepalives of `5902e40` raised the attaches.
Resuming only above a base round trip of 0.7 s removed all additional attaches, but would undo known-19's fix where a queue causes the round trip.
Extending the timer by the late confirmation's age left 1,340 outages, and a pause of the gateway would inflate that age.

**Open.** The run that showed the bug did not improve: at `ad20313`, stopped at second 455, it broke 0.12% of the flows.
Short runs of one build differ up to thirteenfold, so one run neither shows nor excludes a second cause. The full scenario was not run on other seeds.
Every build resets flows under this overload. That is [known-11](known-11.md), which `TestSevereBottleneckResetsNoFlow` shows.

**Test.** `TestOutageTimerResumesOnlyAfterATimelyConfirmation`.
