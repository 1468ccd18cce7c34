# What limits downloads, pages and the other targets of the demand window

Figures are from `lirra-fleet simulate` at scale 0.25, seconds 20 to 70, unless stated. Seeds 11 to 14 were used for tuning, and 201 to 206 only for the result. "Before" is `88884f9`.
[The instrumented build](prototypes/download-limits.patch) has the log and every variant. Between builds that should be equal, the mean of four seeds differs by 0.05 Mbit/s, and by 25 ms in the p99 of pages and of probes.

## Result

| Seeds 201 to 206; other fleets 201 to 203 | Before | After | Relays four times as fast | Target |
|---|---|---|---|---|
| `peak`: download (Mbit/s) | 6.48 | **6.71** (4.5 to 9.4) | 9.30 (6.2 to 14.0) | 8.2 |
| `peak`: page p99 (ms) | 1,249 | 1,176 (1,030 to **1,507**) | 1,063 | 1,200 |
| `peak`: stream p50 (ms) | 531 | **533** | 391 | 520 |
| `peak`: p99 of all 5,589 probes (ms); wire ratio | 852; 1.184 | 863; 1.180 | | No worse; 1.2 |
| `peak`: offers, of the wire bytes | 0.063% | 0.034% | | 0.5% |
| `field`: probe p50; p99 (ms) | 574; 1,508 | **572; 1,459** | 489; 1,368 | 520; 1,400 |
| `second-fleet` at scale 0.2: stream p50 (ms) | 642 | 648 | | 700 |

The probes' 11 ms are within the noise: two rejected variants for large transfers added 10 and 15 ms. Those beside a page took 439 ms before and 438 ms after.

## Real processes

The host's other cores were fully loaded. Three further runs of the page shared their cores with other jobs, slowed the direct load too, and are omitted (1.6 to 2.5).

| | Before | After | Target |
|---|---|---|---|
| One user of 64 idle relays of 1 Mbit/s | | 55.0, 55.7, 54.3 Mbit/s | 45 |
| Chromium's page in a cell at 60% load, over its direct time | 1.40, 1.43, 1.44 | 1.14, 1.30, **1.41, 1.42, 1.48** | 1.3 |
| The same without the load and the faults | | 0.74 | |

The earlier 1.18 was one run, and two runs of one seed differ as much (1.14 and 1.48). Half of the page's time is the wait for busy relays and the recovery from their faults.

## Where a download's time goes

After each event the gateway recorded what the download was waiting for. These are 175 downloads of seeds 11 to 14, before the changes.

| The user's link (Mbit/s) | Below 6 | 6 to 12 | 12 to 24 | Above 24 | All |
|---|---|---|---|---|---|
| Share of all downloads' time | 25% | 20% | 25% | 30% | |
| Rate; its bound (Mbit/s) | 3.0; 3.8 | 5.4; 8.0 | 7.2; 14.7 | 9.2; 40.2 | 6.4; 12.2 |
| The pacer of the user's link | 78% | 50% | 34% | 19% | 44% |
| Relays that other sessions keep busy, or their paths' windows | 8% | 33% | 45% | 67% | 40% |
| The open, the request, and the last packet's way | 8% | 12% | 12% | 10% | 10% |
| The user's other flows | 4% | 2% | 4% | 0% | 3% |
| Flow control | 0% | 3% | 3% | 2% | 2% |
| The session's credit, and its in-flight limit | 1% | 1% | 2% | 1% | 1% |
| Relays in the window; their rates; the idle part (Mbit/s) | 24; 49; 9.5 | 25; 48; 6.7 | 30; 62; 6.8 | 28; 56; 1.3 | |

A fast user's window has six times the capacity that the download gets, and 2% of it is idle. Full path windows hold back another 2%.
The metric is bytes over the sum of the times, so slow links dominate it: with ample relays it still ranges from 6 to 14 Mbit/s between seeds.

## The target of 8.2 Mbit/s needs more capacity

| Ablation, seeds 11 to 14 | Download (Mbit/s) | Cost |
|---|---|---|
| None | 6.43 | |
| Windows of 60 at once, with five times the offers and no limit on the sessions that get one (seeds 11 to 13, from 6.24) | 6.47 | 59% more attach bytes |
| No relay behind a symmetric NAT | 7.14 | |
| Relays four times as fast | 8.82 | |
| The users' links and distances alone, pooled over the downloads | 11.8 | |

With every limit on the window removed, downloads gain 4%. With all of the cell's capacity in reach, they gain 11%. The target needs 28%, which is three quarters of what a fourfold capacity gives.
The study's ideal of 10.4 was for seeds on which the links alone allow 11.7, and for a model in which every session can use every relay at once.

## Each change alone

| Change, seeds 11 to 14 | Download | Page p99; mean from p98 to p99.7 (ms) | Stream p50 | Wire ratio |
|---|---|---|---|---|
| None | 6.43 | 1,277; 1,302 | 543 | 1.183 |
| **A response keeps its turn**, and **the receive window grows behind a gap** | 6.47 | 1,224; 1,239 | 542 | 1.184 |
| Added: **no repair symbols while over two responses wait** | 6.57 | 1,201; 1,222 | 532 | 1.179 |

The first two were measured together, because they affect different requests. Flow control took a tenth of a download's first second, and now 1%.
The slowest pages were objects of 100 to 250 kB on links of about 5 Mbit/s, which waited a second for the page's other objects. Taking turns, all of them finished last.

- Uploads do not keep their turn. With that, 10 of 132 seeds of `TestBlockedReadersBeyondMemoryLimitBreakNoFlow` evicted honest relays.
- With more than 16 waiting flows nobody does. One round of 40 downloads on 2 Mbit/s already takes 1 s, and the longer turn added 0.5 s to their stalls.

| Rejected | Download | Page p99; mean of the tail | Why |
|---|---|---|---|
| The shortest remaining response first | 6.52 | 1,275; 1,300 | The largest objects are the tail |
| A turn of up to 1.5 MB and 1.5 s | 6.55 | 1,342; 1,331 | The start of a download blocks pages |
| Relays picked by their idle time, and plans that allow for the user's link | 6.48 | 1,253; 1,274 | Noise |
| Repair symbols on a download's last block | 6.44 | 1,252; 1,287 | Noise. A round trip of a download is several blocks |
| Priority up to 10 MB | 6.29 | 1,241; 1,266 | Streams gain 14 ms, and downloads pay for it |
| Equal rates up to 11 Mbit/s instead of 5, on top of the first row above | 6.63 | 1,254; 1,282 | Streams and pages pay for it |

## `field` had not regressed

| Probe p50; p99 (ms) | `7d00783`, which had measured 517; 1,391 | Before | Bound of the p50 |
|---|---|---|---|
| Seeds 31 to 33 | 524; 1,396 | 515; 1,415 | 347 to 368 |
| Seeds 51 and 52, scale 0.3 | 541; 1,392 | 541; 1,350 | 375 to 395 |
| Seeds 201 to 203 | | 574; 1,508 | 379 to 419 |

A seed places the users and relays in regions, and the p50 is 1.38 to 1.49 times its bound on all eight. The target holds where that bound is below about 375 ms.
On seeds 201 to 203 it needs over 60% of what relays of four times the rate would gain.

## Overload

The whole scenario at scale 0.2 gives 85.3, 79.1, 80.7 and 82.3% of the capacity on seeds 201 to 204, against a target of 84%. Phones are then 81, 62, 62 and 74% utilized.
A shorter form with the same arrivals, at scale 0.15 and from second 25 to 70, shows why:

| | Seed 201 | Seed 202 |
|---|---|---|
| As in the scenario | 82.0% | 75.2% |
| No relay behind a symmetric NAT | 82.5% | 84.5% |
| 20% of the mobile and 60% of the broadband users' cone NATs grant a port mapping | 82.6% | 84.4% |

Routers and fiber relays are 98 to 99% utilized, and the gateway keeps the other cone relays at 95% of their estimated rates or more. They forward 1.15 bytes per byte of goodput, so full use of every relay would give 87%.
Headers are about 6 points of that ratio. The largest other parts of the bytes are resends and copies (3.3%), acknowledgments (1.5%), flow states (1.3%) and probes (1.3%).
The target thus needs 97% of the whole cell, including the symmetric relays, which few senders reach unless their routers map ports. Even that does not suffice on every seed.

## A symmetric sender's NAT entries

The earlier figure of 1,000 entries was too low for a fleet. Counting the ports that one sender opens within 30 s, on `field` with seeds 31 and 33:

| | Median sender that traverses; 90th percentile; most | All ports | `few-public-relays` 722; `carrier-nat` 801, failed |
|---|---|---|---|
| **No wait, as before and now** | 1,728; 4,032; 5,568 | 268,000 | 0.69%; 0.04% earlier |
| Every traversal without a shortage of relays waits 60 ms per earlier port | 768; 1,152; 1,536 | 102,000 | **3.2%; 0.41%** |
| Only those of a sender that already has 0.7 Mbit/s (`60cc5d1f`, reverted) | 960; 2,112; 3,648 | 145,000 | 0.52%; 0.04% |

The third row was merged and then reverted, because 0.7 Mbit/s is what a sender gets from its first pair, and each further pair then took about 30 s.
The fleets' failed requests did not show that, and the seeded tests did (seeds from 100000000):

| Failed seeds | With the wait | Without it |
|---|---|---|
| `TestBusySymmetricUserTraversesToConeRelays`: over 6 Mbit/s after a minute | 18 of 151 | 0 of 300 |
| `TestFlowSurvivesTheLossOfOneFamily`: 20 MB within a minute | 15 of 893 | 1 of 2,700 |

The first guess for the second test, one replacement per lost relay, was wrong. Its sender is behind a cone NAT, and has a single observation of its IPv4 address when IPv6 fails.
On the slow seeds it then completes a traversal and concludes that it is symmetric. Traversed relays add no observation, so with one directory and no public relay that verdict stays, and every relay needs a traversal.
The remaining failure, seed 100000711, occurs with and without the wait: the flow breaks before a relay delivers over IPv4.
The other sections' figures were not measured again after the revert. A wait only from the fifth pair on was not tried.

The earlier 400 entries cannot return. A pair needs about 64,000 combinations of ports, so a relay's 128 probes cost the sender 500 ports on average, and the second row shows that starved senders need several pairs at once.
`symmetric-users` fails for [the same product](replacements-and-nat-entries.md#1024-nat-entries): 5.4% of the requests before, and 4.1% after with the wait, on seed 1.

## An idle user's traffic

`idle-or-dead` at scale 0.3, seconds 55 to 100, has a limit of 150 bytes/s. Seed 8401, and seed 8402 in parentheses:

| Build | Bytes/s |
|---|---|
| `de06272` | 140 (138) |
| `7d00783`, with the demand window but without masks, short attaches and replacements | 145 |
| Before | 183 (181) |
| **One replacement per lost relay**, in the packet that reports the loss, and none after a retirement | 178 |
| Added: **no offer for a single short message** | 167 |
| The merged build, with a limit of 1 s on that rule and no Detach to a relay that has left | **170 (154)** |
| The same without the masks' padding | 154 |
| Instead of the last two rows: [plain probes of a suspect path](prototypes/idle-probes.patch), no such Detach, and an idle window of 6 | 158 |

Polls take 76 bytes/s, and the rest is nearly all the churn of the relays. Each of 1.5 small packets per second has 6 bytes of padding, and each of 0.3 signals 29 bytes of mask, which is 18 bytes/s:
with masks, `de06272` would miss the limit too. The patch is not merged, because it delays the move of an attachment by a probe and does not reach the limit either. The smaller idle window alone saved 1 byte/s.
