# A delivery-rate model for the access link

This is the report of a prototype. Its code is [rate-model.diff](prototypes/rate-model.diff), which applies to `327d0ea`.
[access-link.md](access-link.md) and [response-protection.md](response-protection.md) say what was kept.

The seven targets can be met together. `download-beside-tcp` is marginal, and two system tests regress.

## Root causes
- **Beside TCP, and a longer round trip:** `AccessLink.FinishAck` (congestion/access.go) takes all common delay for its own queue, and `RateController.Update` (rate.go) cuts the rate to 48-75 kbit/s. `sampleDelay` (transport/recovery.go) feeds that delay to every path window too.
- **Varying rate:** after a decrease, `getIncreaseFactor` (rate.go) starts at 0.5% per step. `checkHealth` (health.go) suspects paths behind the 2 s queue.
- **Poor relays:** `assignBulkQuotas` (plan.go) excludes paths 350 ms behind the fastest, so the four lossless 2 Mbit/s relays idle. `maxBulkLag` = 1.2 s alone gives the old code 0.89x.
- **Many flows:** `queueResend` (flow_send.go) leaves a resend waiting for its bulk turn. At a 2 s round trip, repeated loss then breaks the flow.

## Design
1. **Common delay** is the least unpredicted delay of 2-3 paths, indexed by when packets crossed the user's link (arrival for downloads, departure for uploads). Path windows see only the rest. Loss is common if a quarter of the paths share it.
2. **Alone:** pace above the delivery rate until a queue appears, then below it. Below half the windowed maximum, probe with a gain of up to 4.
3. **If a queue lasts 1 s:** drain own packets, measure the remaining delay (floor), and resume at 0.9x. The same flat floor twice is propagation delay.
4. **Otherwise compete:** hold an in-flight cap that doubles the other traffic's round trip, cut it 15-30% on overflow, and drain every 4-12 s. So this design needs two modes too.
5. **Shallow queues:** after common loss, hold 0.85x for 2 s.
6. **Volunteers:** heartbeats protect the uplink as before. Replies now carry a timestamp, and the relay flags a queued downlink (a wire addition).
7. Timeouts add the common delay; slow paths take what fast ones cannot; receive windows grow with the round trip; a stalling flow repeats its first segment.

## Results
Ranges cover all runs: 3 before, 4 after (download: 8). Brackets: what TCP keeps.

|Case|Before|After|CUBIC against CUBIC, 5 runs|
|-|-|-|-|
|requests-beside-tcp|19-41 of 49; p99 52-59 s|all; 0.73-1.30 s = 0.22-0.39x|0.87-1.25x|
|download-beside-tcp|0.01|**0.54 once**, else 0.64-0.71 (1.6-2.1)|0.88-1.01|
|upload-beside-tcp|0.04-0.05|1.05-1.29 (0.77-0.90)|1.01-1.27 (0.81-0.98)|
|varying-rate|0.26-0.33|0.88-0.89|1.00|
|rtt-increase|0.02|0.95-0.96|1.00|
|poor-relays|0.23-0.24|0.89-0.91|reference varies 0.2%|
|many-flows-beside-tcp|11-40 resets|0; stall 4.5-6.6 s|stall 5.3-6.1 s|

Untuned cases, one run each. All pass, as did four runs each on two earlier builds.

|Case (Mbit/s, round trip/queue in ms)|Before|After|
|-|-|-|
|120 KB requests beside 2 TCP (4, 90/700)|3 of 30|all; 0.38x|
|Download beside TCP (25, 20/150)|0.03|0.90 (1.14)|
|Upload beside TCP (0.8, 120/1500)|0.06|0.69 (1.31)|
|Beside 4 TCP (15, 70/250)|0.01|1.75 (0.71)|
|Beside TCP, jitter, 3 relays|0.01|0.88 (1.13)|
|Download beside a TCP upload|0.91|0.97|
|Rate varies: 2.5 s down; 7 s up|0.25; 0.26|0.90; 0.82|
|Upload, round trip +600 ms|0.03|0.98|
|Milder poor relays: down; up|0.93; 0.87|**0.78; 0.83**|
|35 flows beside 2 TCP|3 resets|0|

Tuned on: 1 and 2 relays beside TCP 0.86 and 0.91; beside BBR 0.67; 40 ms queue beside TCP 1.32 (0.70; before 0.08).

## Costs
|Measure|Before|After|
|-|-|-|
|2 KB request p99 beside own download, 1 s queue (idle 0.15 s; two round trips)|0.32-0.36 s|0.22-0.24|
|The same beside own upload|0.27-0.31|0.25-0.27|
|own-bulk.toml p95, down; up|0.21; 0.18|0.17; 0.17-0.18|
|Volunteer's CUBIC upload on 2 Mbit/s, 1-8 relays|1.88-1.92|1.90-1.92|
|Volunteer's round trip p50; p99 (base 20 ms)|29-52; 88-121|27-48; 71-121|
|Volunteer's download, 1 relay|3.71|3.70|
|latency.toml probe p99, seeds 1-3|0.844, 0.852, 0.970|0.852, 0.844, 0.942|
|Its bulk download p99|20, 22, 33 s|**22, 28, 34**|
|Alone on a 20 ms queue|0.98x|**0.86x**|
|4 users on one bottleneck, echo p99|0.19 s|**0.18-0.44**|

Goodput alone falls 1-2%. The model takes 864 bytes per user. CPU was not measured.

The transport and congestion tests pass; I ported two to the new API and lengthened one's setup. The whole systemtest suite passes except one seed of `TestPauseOfBusiestRelay` (302 ms, limit 300). On 300 more seeds it has **8 failures (before 0)**. `TestSparseLossOnSlowLinkEvictsNoRelay` fails **28 of 1,000 seeds (before 6)**. Both causes are unknown.

## Gain of each change
Removed one at a time from the last build but one; 1-3 runs.

|Without|Result|
|-|-|
|Competing|download 0.02; rtt-increase 0.82; requests still pass|
|Drain|rtt-increase 0.01|
|Common delay discount in path windows|download 0.35|
|Longer timeouts|varying-rate 0.64|
|Gain from the windowed maximum|varying-rate 0.79-0.80|
|In-flight cap|varying-rate 0.86 with twice the drops; download **better**, 0.81|
|Slow paths; receive window growth|poor-relays 0.16; 0.59|
|Repeated first segment; also resend priority|0-2; 1-3 resets|
|Downlink flag (earlier build)|volunteer's download 2.07 with 1 relay|

## Wrong guesses
- BBR's cap of 2 x bandwidth x minimum round trip took 1.25x and left TCP 0.67x, probably as relays inflate that round trip. A cap that followed the delivery rate oscillated between 15 and 77% of the link.
- One flat drain does not prove propagation delay: CUBIC's back-off imitates it (0.29x).
- New relays take the standing queue for base delay. With 40 relays, delay grew 65 ms in 50 s. A periodic 25 ms pause and calibration against other paths fix it. The default 16 relays hide this.
- Four users filled a shared queue (echo 0.93 s) until their drains were aligned.
- Unequal relays scatter rate samples twofold: own-bulk.toml failed (0.35 s) while linkstress showed nothing. Smoothing and a shorter delay search fix it.

## The targets
None of the seven is unreachable. Headers cap throughput at 0.98x.
- `download-beside-tcp` favors the reference, which starts first and keeps 68% of the link. 0.6x thus demands 41%, and an equal split scores 0.73. Compare with half the link.
- CUBIC itself fails `requests-beside-tcp` in 2 of 5 runs: its p99 is the maximum of 49 (2.1-3.8 s).
- The upload reference varies from 0.73 to 1.05 Mbit/s.
- `many-flows-beside-tcp` ignores share: Lirra takes about half the link whatever the flow counts, 0.44x of 60 TCP flows.

## Remaining
- The two test regressions; unit tests for the new phases; a smaller state machine.
- `start-behind-full-queue` fails (0-3 of 10): the directory lookup times out.
- `slow-downlink` (35 resets, before 80) and `slow-uplink` (10, before 9) fail, probably because `forceTurns` bypasses the pacers.
- Varying rate beside TCP: 0.43-0.79 across builds.
- Drains align only on one clock, so not between uploaders. Not measured, nor was the lossy gateway link.
- Queue drops beside TCP reach 3-4 times CUBIC's. Poor relays are evicted 4-6 times per run (before 3-5).

## Independent check
One run each. All five unseen speed cases pass at the earlier limits: requests 0.46 and 0.54x TCP's p99, throughput 0.81 to 0.95x. So do `shallow-queue` (0.97x), `lossy-link` (8.7 Mbit/s) and `volunteers-download` (3.6 Mbit/s).
