# Why the stall and eviction bounds could be exceeded

Packet traces of the failing seeds show the causes below. Any change of the protocol alters a seed's trace, so most were traced at `7a2ce86`, where they were found.
A seed that passes at a later commit is no evidence of a fix.

| Seeds | Cause | Remedy |
|---|---|---|
| Stalls 5015606, 5018227 | A gateway confirms upload bytes within 25 ms and may postpone their write for 50 ms. The confirmation restarts the sender's timer, and a pause then delays the write | Postpone only within 200 ms of the previous write |
| Evictions 5011892, 5012083, 311480 | The first drop is a delayed handshake response, or a packet of an ended session, after the new path was validated. No acknowledgment covers it | Such packets hold the lease until an echo follows them by the reorder delay, or every handshake is answered |
| Eviction 5015616 | The gateway's delay rises by 3.6 s, and the bound assumes 3 s. Both ends' probes had kept the allowance empty | None |
| Field conditions 1218, 300072 | A sender's FIN stays unconfirmed for 8.5 s. It is resent only every two round trips, on a link that loses most packets | Announce ends every second from both sides |
| Field conditions 1128, local outages 5009453 | The session's last paths end, and no other relay is attached in time | None |
| Long round trip 310267 | A new path's first probe is unanswered, and the second follows after 11.8 s, twice an initial estimate of 5.9 s. A relay keeps an attachment that the gateway has not used for 10 s, so it has probably expired | Not built: bound the spacing of a new path's probes |

Eviction 311942 did not reproduce. The three remedies were built after `81d8040`, which lacks them.

## Field conditions

Of 3,000 seeds of `TestFieldConditionsWithFailingRelays` from 400000, 24 failed at `3eadf41`, and 11 with a first version of the three remedies.
Four of those 11 are transfers that do not end within 70 s. In the traced others, the link has 64 kbit/s and the access rate starts at up to 50 times that.
Losses then keep the paths from validating a full-size packet, and often all their leases expire.

No change of the probes helped clearly. These are the failures of both field tests on slow links, one run each.

| Change | 3,000 seeds, up to 96 kbit/s | 4,000 seeds, up to 80 kbit/s |
|---|---|---|
| None | 18 | |
| Every probe costs one token | 16 | |
| No probe budget | 16 | |
| That with probes half a round trip apart | 18 | |
| That with large probes late in the lease | 11 | |
| That with earlier rechecks that leave the path active | | 40 |
| Only earlier rechecks and late large probes | | 16 |

## Wrong guesses

- **One lease age instead of two.** Not built: at a round trip of 2 to 3 s, working paths have leases of 8 to 9 s.
- **A second echo after every handshake.** It made a new session's first paths fragile: 9 of 100 seeds of `TestDelayOfAllPathsCausesFewProbes` failed, and none before. With a count of the responses, none fails.
- **The pause breaks the flows of `gateway-paused`.** All 8 (scale 0.3, seed 1) belong to one colluding user behind a symmetric NAT.
  Its false reports quarantine one honest relay every 3.3 s, and at second 80 its last one.
