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

## Later remedies

| Seeds | Cause | Remedy |
|---|---|---|
| Long round trip 310267 | The attachment was 9.6 s old when the first probe was lost. The spacing alone was a wrong guess: at 6 s the seed still failed | A slow handshake ends with a renewal of the unused attachments, and probes are at most 9 s apart |
| As 5015616 | Both ends probed a blackhole every 450 ms until the lease ended, and a rising delay carried those probes past 15 s | Late in a lease, each end repeats unanswered probes at half of the allowance |
| | A full-size probe left at a lease age of 11.4 s, because the unanswered probes had been forgotten | It needs an answer to the previous probe |
| Blackholes 9016689 | A delay of 3.7 s ended, so a large probe arrived only 7.9 s after the previous large packet | A round trip's excess over 3 s postpones the next large probe |
| Early data 31 | A relay moved to another cell, and its new path got a fresh lease while the expired one was still open | A second path starts without a lease |
| Local outages 9015776 | A full-size probe left at a lease age of 11.7 s, with a known round trip of 4.9 s, and arrived 16.4 s after the first drop | Not built: no large probe if the lease's age plus the round trip exceeds 15 s. The seed passes at a later commit, which is no evidence |
| Suspends of just under 12 s | The gateway's leases expired before it had a new clock sample | An echo on an old lease asks for a confirmation: 1 of 300 seeds fails. 3 did before the probe changes above, and 14 with them alone |

A variant of the degraded tests raised the gateway's delay by 3 to 6 s while four of eight relays dropped. It failed on 1 of 1,500 seeds before the second remedy,
1 of 6,000 with it, and 0 of 6,000 with the third. That is too rare for a test, so unit tests cover the two rules.

With probes at most 6 s apart, half of 8 cold starts of 100 users behind a shared queue took 67 to 71 s instead of 52 to 55 s. At 9 s, one of 12 took 66 s.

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

### Rechecks and late probes

On 1,500 seeds of both tests from 400000, 13 runs failed at `1cc707a`, 11 of them with a broken flow. With the changes below and those of rate control, 9 failed, 4 with a broken flow.

At a round trip of 3 s a keepalive is nearly always in flight, and that kept the recheck of a large loss from leaving. These runs of both field tests force an uplink of 64 kbit/s. Each figure is one sweep.

| Change | Failures | Runs |
|---|---|---|
| None | 12 | 1,600 |
| A recheck beside a smaller probe (kept, and the base of the rest) | 4 | 1,600 |
| That, on other seeds | 18 | 5,000 |
| Rechecks half a round trip earlier | 19 | 5,000 |
| Large probes at any lease age | 8, but 79 of 3,000 runs with a rising delay exceed the eviction bound | 5,000 |
| Large probes late in the lease after any answered probe (kept) | 12, and 0 of those 3,000 | 5,000 |

Those 12 all have a round trip of 200 ms and a queue of three packets, and nearly all a competing TCP upload. In the traced ones about half of all packets are lost, whatever their size.
With those conditions forced, 31 of 1,400 runs fail, and no change was clearly better:

| Change | Failures |
|---|---|
| Urgent progress rounds twice as often | 23 |
| No padding of progress requests | 40 |
| No keepalive after a suspicion under shared loss | 30 |
| No large copies under shared loss | 39 |
| No suspicion under shared loss | 41 |
| A window of three relays | 38 |
| No probe budget | 36 |
| Large probes on half of the link | 35 |
| Data continues during urgent rounds | 37 |
| The first, the probe budget and the large probes together | 27: 7 broken flows instead of 22, and 20 timeouts instead of 9 |

## Wrong guesses

- **One lease age instead of two.** Not built: at a round trip of 2 to 3 s, working paths have leases of 8 to 9 s.
- **A second echo after every handshake.** It made a new session's first paths fragile: 9 of 100 seeds of `TestDelayOfAllPathsCausesFewProbes` failed, and none before. With a count of the responses, none fails.
- **The pause breaks the flows of `gateway-paused`.** All 8 (scale 0.3, seed 1) belong to one colluding user behind a symmetric NAT.
  Its false reports quarantine one honest relay every 3.3 s, and at second 80 its last one.

## 20,000 new seeds at `bc8ad55`

Seeds from 12,000,000 of the six tests that match `DegradedGateway|Overtaken|RandomFaults$` failed in 7 of 120,000 runs. None is traced, and none is in CI yet.

| `TestDegradedGatewayWith…` | Violation | Seeds |
|---|---|---|
| `LocalOutages` | Stall | 12000846 |
| `LocalOutages` | Late eviction | 12012045 |
| `LowSizeThresholds` | Late eviction | 12006126, 12017875 |
| `Blackholes` | Late eviction | 12008503, 12015884, 12019416 |

2,000 seeds from 13,000,000 of both field tests failed in 14 of 4,000 runs. `BreakNoFlow` 13000278 and `WithFailingRelays` 13001966 break a flow.
The others, such as 13000913 and 13001045 in both tests, do not finish their transfers in time.
