# egress-6: an upload starved the same user's download

**Found by** the egress tester. With the relays as the bottleneck, one user downloaded 8.7 MB and uploaded 130 MB in 20 s.

**Cause.** The rate hint gave a user's whole share of a relay to the upload. Its charges kept the relay's pacer backlogged, and only the download waits for that pacer.

**Fix.** The hint is halved while both directions have a backlog and the pacer blocks bulk data.

**Test.** `TestUploadDoesNotStarveTheUsersDownload`: 5 against 63 MB before, and 34 against 34 MB after. Real processes move 68 and 71 MB.
