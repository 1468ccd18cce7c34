# collapse-1, guards-2, core-7, known-12: the limit for the gateway's link outlasted its cause

**Found by** the collapse tester and the guards tester. From 30 to 60 s after a shared link's dip of 12 s, 39 to 96% of the requests failed on an idle link.
One user who withheld acknowledgments in short sessions halved the other users' goodput. The core tester saw users behind UDP policers slow the others, probably for the same reason.

**Cause.** `GatewayLink` paced all sessions of an event loop once the median session lost packets. Its estimate of the random loss could only fall, so random loss
caused further cuts without a trial. The limit grew by 0.3% per second at first, and ended only at twice the sent rate, which its own backlog prevented. Its median counted sessions, not users.

**Fix.** The limit is removed. We considered a trial for every cut and one vote per user, without a run. That limit would still need about 50 s to grow tenfold,
and would still slow all users for a link that only most of the busy ones share.

**Cost.** Downloads that saturate the gateway's link lose 0.5 to 35% of their packets there (8 seeds), against at most 3%. No flow broke.
`TestKnownBugs` keeps that limit, as an expected failure of known-11.

**Test.** `TestRequestsRecoverAfterSharedLinkDip` failed 4 of 8 seeds before, and none after. On real processes, 0 of 300 requests fail after the dip, and the hostile user leaves the others' 22.3 Mbit/s unchanged.
At peak load in virtual time, 0.26% of the requests fail after a dip of 15 s, against 37%. With a gateway's restart behind saturated tunnels, 9.1% still fail, against 22%. Each is one run.
