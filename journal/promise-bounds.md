# Bounds for stalls and evictions

At [launch size](launch-size.md), 200 flows stalled for over 10 s and 10 evictions were late. Both promises depended on an event: the arrival of a reset,
or a verdict on a path. Outages postpone both. [docs/guarantees.md](../docs/guarantees.md) describes the bounds that replaced them. Every figure is one run.

## Reproductions

| Run | Before | After |
|---|---|---|
| `eviction-stress`, scale 0.3, 3 gateways, no pooled state | 316 late evictions, up to 822 s; 87 stalls, up to 18.6 s; 3,872 broken flows | 0 of 43,228, up to 11.9 s; 0, up to 9.3 s; 4,754 |
| The same with pooled state | 51, up to 594 s; 174, up to 19.5 s; 3,503 | 0 of 8,499, up to 8.9 s; 0, up to 9.3 s; 4,451 |
| The same at scales 0.6 and 0.7, seeds 6 and 5, no pooled state | | 0 of 186,458, up to 12.3 s; 0, up to 9.3 s |
| `promises`, scale 0.2; one of two gateways with 10 to 90% loss and 0.06 to 2.5 s of delay each way (a temporary filter) | 288 stalls, up to 28.8 s; 2,950 broken flows | 0, up to 9.3 s; 2,348 |
| `gateway-starved`, scale 0.15, real sockets | Stall of 25.3 s; 651 broken flows (an invalid run) | 9.4 s; 2,523 |
| `promises`, scale 0.25, real sockets; the gateway shares a core with 9 busy loops | Stall of 9.2 s; 49 Mbit/s | 5.0 s; 74 Mbit/s (an invalid run, with other changes) |
| `TestDegradedGatewayKeepsThePromises` | 628 of 1,000 seeds stall | 0 of 11,000 |

More flows break where a gateway is starved for 9 s, because a sender cannot tell an idle flow from one with a push pending.
A short run never showed a late eviction, because nearly all need an outage within seconds of a drop, or a second visit to the same relay.

## Causes of late evictions

| Cause | Found by | Change |
|---|---|---|
| Each outage restarted the probe rounds, and each new path got new large probes | Incidents | One budget per relay, across paths and sessions |
| One end knew of a drop while the other still had a healthy path | Incidents | Path notices and the data lease |
| A dropped handshake request was not tracked; data followed 312 s later | Incidents, after the first fix | It is an unproven packet of the next path |
| Echoes grew with their notices and were dropped beside the large probes | 15 of 3,000 seeds, after the first fix | Partial acknowledgments of at most 160 bytes |
| Control frames used a last-resort path without the lease | One incident, after the second fix | They need the lease |
| A lagging gateway suspended its path timers for as long as any path confirmed | Reading | Lag extends timeouts, up to 6 s |
| A larger loss reset the age of a doubt; a 57-byte probe cleared a 160-byte one; the history held 512 relays | Reading | The oldest time, exact sizes, 8,192 relays |

## Causes of stalls

| Cause | Change |
|---|---|
| Any confirmation, however old, showed that the gateway was alive | Flow notices in every acknowledgment, which counts by its send time |
| The receiver's timer started with the first out-of-order byte, not when the bytes became pending | It starts at the last attestation |
| A paused gateway dated an origin's bytes to its own resumption | Socket events date from the start of the pause |
| Data that ended at the credit limit was marked as a tail, so nobody timed a late credit | It is no tail |
| A late confirmation, or that of a duplicate, restarted an upload's timer | Progress dates from the send time, and the gateway reports duplicates for 9.2 s (2.6 s failed 1 of 4,000 seeds) |

The changes were not measured one at a time.

## Rejected and wrong

- Replacing all paths after an outage of 6 s is simpler than a budget. It would add two round trips to the recovery from a 5 s pause, so it was not built.
- The first test for a failed local link was 2.5 s without a datagram. At one address request per second, a burst of loss imitated that. It now needs a whole outage without one.
- Large probes 8.5 s apart left 0.3 s for delay variation, and failed 1 of 3,000 seeds.
- Complete flows that broke under overload looked like false attestation timeouts. They had restored their last packet from repair symbols, which lacked the tail flag.
  With the flag, three seeds of `overload` broke no flow, and no attestation was older than 6 s.
- Seed 1162 of `TestRandomFaults` counted a datagram that the network replayed after 20 s as the user's. The check now skips what the network adds.
- Seeds 900 and 1001 changed the user's address during a gateway pause. Relays that had answered at the old address outvoted the directory, and were not renewed for 8 s.

## Cost

`latency` at scale 0.3, seeds 1 and 2: probe p99 0.844 and 0.835 s before, 0.852 and 0.844 s after, which is one histogram bin; 1.144 wire bytes per byte in both.
Idle overhead in the first 100 s of `idle-or-dead`, four seeds: 142 to 154 bytes/s (mean 148.1) before, and 142 to 159 (mean 149.6) after. At scale 1 it is 143.
Disabling the path notices and the lease changed the p99 after a 5 s pause from 6.75 and 6.36 s to 6.55 and 5.99 s.

## Failures before the review

`TestDegradedGatewayWithBlackholes` passed seeds 30,000 to 35,999 and fails 42582, 42817 and 44912 of 5,000 more. In two, a relay with a threshold of 150 bytes gets a new session's
first probe too soon; it also drops handshakes, which have no budget. In the third, the delay falls by 4.6 s, so a probe overtakes the packets that the relay drops first.
With the lossy gateway filter, `eviction-stress` had an eviction of 20.7 s among 66,325, at a relay with a threshold of 100 bytes.

## Overcounted bytes

The suspect was the checker's drain timeout of 1 s. The recorded incidents refute that: their origins had read earlier bytes, so the timeout did not apply.
No real socket implemented the origin's read after a reset, so bytes that arrived in one event with the reset were never read.

A worker with a thirtieth of a core overcounts in another way, on connections whose first bytes the origin has not read. The timeout now excludes lag.
That run still overcounted. The guess that the run ends too early was insufficient: with the checks continuing after the end, 2 of 3 runs overcounted, by up to 951 bytes.
A trace showed the checker at fault. The origin read both reported flows 0.1 and 2 s after their checks, because timers became punctual while the sockets were still behind.
The origin now accepts and reads all unidentified connections before a check fails. Four of four runs then counted 0.

## Independent review

| Changed test | Verdict |
|---|---|
| The eviction check skips what the network adds | Right in principle, slightly weaker: an unused exemption could cover a real, identical handshake. A node's own send now cancels it |
| 25 s for an open at a degraded gateway | Weaker. The product now answers within 19 s in total, and the limit is 20 s again. Those tests also skipped the nonce and routing checks, which now run |
| The drain timeout excludes lag | Weaker: each late poll restarted it, so recurring lag excused any delay. It now accumulates punctual time |
| `new-overload` offers 30,000/s | As strict. The criteria are unchanged and the load is higher; the case requires refusals, which 20,000/s no longer caused |

| Fault | Found by | Change |
|---|---|---|
| A new session probed before the allowance had refilled | Seeds 42582, 42817, 50321 | The budget keeps the lost path's doubt |
| Handshake retries had no budget | 64134 | 100 bytes/s, from 12 s after the unproven packet. Rotating them over the relays did not help |
| A probe overtook the first dropped packets | 44912, 54955 | Another probe 5 s after repeated large losses |
| Both ends sent a large probe on a new path | 61572; the cause is inferred | The probation frame implies the path notice |
| A large probe followed dropped small ones | 59173, after the first changes | An overdue small packet cancels the earlier confirmation |
| After a local outage of 12 to 16 s with 20 transfers, resets had no usable path, so idle flows broke | 9 of 600 runs of a new test | Small packets carry resets and flow notices. Echoes alone left 6 of 1,600, with confirming probes 4 of 2,000, and with repeated copies from both ends 0 of 2,000 |
| One session could raise a gateway's input lag, which backdates other users' flows | Reading | A session counts once per interval |
| A new gap in a long-idle upload counted as overdue since its last progress | Reading; three system workloads broke no flow | It counts from the gap |
| A notice on a complete upload caused a scan of all flows per acknowledgment; staggered deadlines caused one per flow | Reading | The notice is ignored; scans are 0.1 s apart |
| After a system suspend, the gateway sent no data until the next clock sample | A new test | It probes after 5 s of silence |

Wire bytes per byte rose from 1.143 to 1.150 in `latency` with a probe after every large loss. With the final rule for probes, three seeds at scale 0.25 gave 1.158 to 1.163
in `overload` (227 Mbit/s in both) and 1.151 to 1.155 in `gateway-paused`. Any protocol change alters a seed's trace, so most fixes also have a unit test.

Three of 20,000 new seeds of `TestDegradedGatewayWithBlackholes` still fail; 2 of 6,000 did before. In 100035 and 103457, a sender got no datagram for over 4 s of an outage,
took its link for down, and exceeded the stall limit. A later decision would break idle flows in short real outages, so it was not built. In 108557, a small probe exceeds the allowance at 17.1 s.

## Outages of the user's own link

| Fault | Cause | Change |
|---|---|---|
| Seeds 100035, 103457 | Relays that had answered earlier in a rescue are not asked again, so little more than one address request per second tested the link | A silent outage sends 32 receipt requests before the decision. A burst of 32 lost datagrams stalled 14 of 30 seeds without them and none with them |
| Seed 108557 | A relay dropped both directions, and each end spent its own 100 bytes/s | A gateway probes a silent restricted path every 4 s. Charging such probes more was rejected, because the debt would delay recovery |
| 4 of 3,000 seeds of the new `TestDegradedGatewayWithLocalOutages` stalled | A pause always left 4 s, also after a wait of 8 s | The clock stops instead of restarting: 0 of 10,000 |
| Idle flows broke after 59.2 s without the link (audit) | The 60 s ran from the last confirmation | 65 s at the sender, 68 s at the gateway |

New flows waited for up to 7.5 s after an outage of 12 to 19 s. Between those ages no large probe was allowed, because the peer might have sent data until 11 s.
A cell with unused relays hid that. Assuming a fresh allowance after any local outage was rejected: the gateway's packets still reach a dropping relay then.
The path notice now says when its end's last large packet is paid for. Seconds until a new flow has exchanged 3 kB, with 6 relays and five kinds of outage, about 18 seeds each:

| Version | Median after 12 s | Worst after 12 to 15 s |
|---|---|---|
| Before | 7.5 to 7.6 | 7.7 |
| The later of both ends' times | 0.3 to 0.6 | 7.7 |
| Also evaluated again every 0.45 s | 0.3 to 0.4 | 7.7 |
| Also without the peer's time once its direction is proven | 0.3 to 0.4 | 2.5 |

One of 800 further runs took over 3 s, because the budget for small packets withheld the confirmation of a large probe. That echo may now overdraw it.
Then none of 3,200 runs with a link outage took over 3 s, and 2 of 800 with a paused sender did. Seeds 100,000 to 119,999 of `TestDegradedGatewayWithBlackholes` pass.

## Two documented limits, reproduced and removed

Relays with size thresholds of 50 to 125 bytes pass the smallest probe, and drop both echoes and large probes: 8 of 3,000 seeds had a late eviction.
A restricted path now confirms a probe of 160 bytes before a large one, and none of 8,000 did. The extra round trips pushed 46 of 2,000 recoveries over 3 s,
until a confirmed probe also refunded the budget for small packets: 0 of 2,000.

With up to 300 flows that write in bursts, 1 of 3,000 seeds stalled. We attributed that, without a trace, to the limit of 32 flows with a notice on a duplicate.
Treating the other flows as unlisted would break idle flows, and distrusting every confirmed resend would break slow uploads. The gateway now leaves such a duplicate
unconfirmed and reports the received prefix, which frees the bytes without restarting the timer.

## Keepalive rotation

After a gateway restart, 18 of 150 seeds evicted an honest relay. A path was unused for 20.04 s, because the keepalive interval followed the current path count,
and its NAT mapping expired. The next keepalive now also follows the least recently probed path: 0 of 150.

## Confirmed bytes of a reset flow

`gateway-starved` at scale 0.6 stalled two uploads for 11.9 s, and 2 of 20 more seeds at scale 0.3 exceeded 10 s. In a trace, the gateway reset the flow, confirmed its next segment
0.25 s later and paused again. The reset had no notice yet, so the sender restarted its timer. Backdating the reset was rejected, because more than eight such flows would break the idle ones.
A reset is now listed at once. The longest stall of 96 seeds is 9.5 s.

A review then found that a partial acknowledgment can omit that notice, and constructed a stall of 13.2 s with 12 flows. Such an acknowledgment no longer restarts a timer.

## Recovery with many flows

The audit at `95c57a7` failed: new flows waited up to 4.9 s after an outage of 16 s. Paths that only waited for their large probe took tokens from the new limit on probe rounds.
We had noticed that and left it, because the test with two flows passed. A test with 15 active flows and repeated outages failed 108 of 120 runs.

| Change | Runs over 3 s |
|---|---|
| Only a round that sends takes a token | 12 of 300, all after an inbound outage of 12 to 14 s |
| Also: during an outage, a path that needs a large probe gets only small packets, so that notices do not postpone that probe | 0 of 300 |

## Two late evictions after a sender's pause

At `aaccec7`, seeds 1000054 and 1002070 of 7,000 fail `TestDegradedGatewayWithLocalOutages`. We first assumed an early large probe. Traces show that the sender transmitted
the packets before a pause of 15 or 17 s, and only small ones after it. Its emulated link runs in the paused process and released them late. [The uplink now keeps running](test-changes.md#a-paused-senders-uplink).

## A challenge to a corrupted address

Seed 3003640 of `TestRandomFaults` reports an amplification at `5a99718` and at `3a24ee9`. The impaired network flips one bit of a directory's address response, which turns the user's 14.0.20.1 into 15.0.20.1, in the range of the forged sources.
A rescue has just discarded the other observations, so the sender introduces itself with that address, and a relay sends it a challenge of 17 bytes.

That is the documented effect of an introduction, which any user can request, and smaller than the introduction. A sender cannot wait for a second observation, because a rescue may have only one.
The check does not tell this case from an answer to a forged source. The check was not changed. Signals with an observed address now end in a checksum, because no later step verifies that field.
The seed's trace had changed by then. At `eb2d4ae` it passes if that one response is rejected. UDP's own checksum would catch most such errors on a real network.

## An address change early in a gateway pause

In seed 3018745 of `TestRandomFaults` at `ffe2bf7`, a gateway pause of 2.4 s and an address change cost a session. The relays had answered at the old address, so the rescue did not renew them for 8 s.
We first assumed that the directory's earlier response had been lost. That gap was real too, but the seed had another cause. Failures in 120 runs of `TestAddressChangeDuringGatewayPauseBreaksNoFlow`:

| Version | Failures | The seed |
|---|---|---|
| Before | 80 | Fails |
| A directory's first response is compared with the address that the relays reported | 40 | Fails |
| Also: a new address always voids the relays' answers. It had counted as a return of the link, which is ignored in the first 1.4 s of a rescue | 0 | Passes |

## An overtaken first drop

Seeds 20829 and 34415 of `TestDegradedGatewayWithLowSizeThresholds` at `eb2d4ae` have one cause. Jitter reordered a burst, and the relay dropped only the packet that arrived last.
A later packet of the burst was confirmed, which resolved the doubt, and data followed 12 and 44 s later. Only repeated large losses were rechecked.
The seeds passed afterwards by chance. Random jitter with sparse messages failed 1 of 1,000 seeds, so `TestOvertakenFirstDropStaysWithinTheEvictionBound` delays the first drop itself:

| Losses that are rechecked | Failures in 1,000 seeds |
|---|---|
| Repeated large ones, 5 s after their detection | 491 |
| Every large one, by its send time | 18 |
| **Every one, acknowledgments included** | 0 |

In 20829 the gateway also sent echoes after a pause before its overdue timers had run. Notices no longer wait for those timers; the last two rows include that.

We had rejected a probe after every large loss for its 0.007 wire bytes per byte. Data that is sent 5 s after the loss now replaces the probe. At scale 0.3, with the throttle's
[new controller](cpu-starvation.md#the-throttle-oscillated) and the changes below:

| Measurement, from seed 11 | Before | After |
|---|---|---|
| `latency`: probe p99, s | 0.887, 0.811, 0.896 | 0.869, 0.819, 0.878 |
| `latency`: wire bytes per byte | 1.153, 1.155, 1.155 | 1.154, 1.156, 1.156 |
| `overload`: Mbit/s | 270, 264, 276, 271, 288 | 267, 264, 277, 271, 288 |
| `idle-or-dead`: idle bytes/s | 138, 139, 134, 134, 143 | 139, 145, 139, 137, 148 |

### Two regressions from that change

`0685aac` passed 20,000 seeds of each of five random tests, and still had two regressions, because the tests of recovery times use lossless links.
Runs of `TestNewFlowWorksSoonAfterLocalOutage` over 3 s, of 2,000, with 1.5% loss on every link:

| Version | Outage during a transfer | 1 to 8 s after the start of a short one |
|---|---|---|
| Before | 1 | 6 |
| `0685aac` | 10 | 54 |
| A late confirmation does not resolve a doubt while a loss is overdue, which had discarded the proof of small packets | 1 | 52 |
| Also: a keepalive precedes a large recheck. One that was lost in an undetected outage postponed the next probe by 11.5 s | 0 | 0 |
| The same at `8225f1c` | 1 | 2 |

An independent test found honest relays evicted at a round trip of 1.2 s with 3% loss, in 10 of 40 runs. A recheck has 1 s for its confirmation, so it makes such a path suspect for a moment.
We suspected the restricted path's few probes. Traces showed the loss streak instead: it counted three such recoveries after one lost data packet.
It now counts a recovery only after a new loss of data: 1 of 200 runs at 1.2 s, 1 at 2 s, and 2 at 0.8 s. An earlier recheck on slow paths was rejected, because it would tolerate less reordering.

At `8225f1c`, the five random tests pass 16,000 further seeds each, and the directed test 5,000.
