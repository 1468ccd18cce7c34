# Probe p99: a prototype against 327d0ea

This is the report of a prototype. Its code is [tail-latency.diff](prototypes/tail-latency.diff), which applies to `327d0ea`.
[access-link.md](access-link.md) and [response-protection.md](response-protection.md) say what was kept.

Virtual time, seeds 11-15, scale 0.3, unchanged probe rate, unless noted; (T) marks shorter runs on seeds 1-3. Ratios are p99 / ideal; noise at scale 0.3 is about 0.02. "Excess" is mean time beyond a probe's ideal.

## Verdicts

| Scenario | Old | New, by seed | Target |
|---|---|---|---|
| peak, scale 1 | 1.08-1.09 | 1.01 1.00 1.00 1.00 1.01 | 1.0: 3 of 5, no margin |
| peak | 1.08-1.12 | 0.98 1.01 0.99 1.02 1.01 | 2 of 5 |
| default-volunteers | 1.27-1.32 | 1.04 1.04 1.05 1.07 1.04 | 1.1: met |
| upload-heavy | 1.13-1.21 | 1.09 1.02 1.05 1.06 1.06 | 1.1: met, narrowly |

Percentiles have 1% resolution. One 100 s run on real sockets: 1.105 to 1.01 (its 3 s drain left 0.45% of requests unfinished in both).

**Load ratio: no gain.** Both builds exceed 0.1% failures on 2 of 5 seeds at 0.75, and 3 of 5 at 0.8; routers and fiber are then 94-99% utilized. At 0.8 the passing seeds go from 1.13 and 1.23 to 0.99 and 1.07. Near and past the limit **the prototype is worse**: seed 11 fails 0.103% instead of 0.081% at 0.7, and 13% instead of 0.7% at 0.75.

## The slowest 2% (old, scale 1)

They take 905 ms against their ideal of 779. 93% are mobile users (mean RTT 114 ms), and 86% have far origins.

| Excess, ms | |
|---|---|
| Open; its reply | 14; 11 |
| Request | 22 |
| First byte | 17 |
| Rest, beyond 52 of serialization | 62 |

Within these: relay backlog 23 ms, pacing 8, responses with a resend 18 (6% of them). 8% met their own download, 4% their own upload. Cold starts are 0.01% of all probes.

Over all probes the excess is 23 ms if a fiber relay admits the response, else 69. Only 52% of windows have one, and the active-user limit leaves 28%. Its downlink is a FIFO queue, where opens wait behind bulk data.

## Changes

A low-delay relay has confirmed delivery, and would finish a 64 KB request in a quarter of the mean relay's time, by the gateway's estimates.

| Change, by itself | Mean ratio | Excess | Wire |
|---|---|---|---|
| None | 1.094 | 58 | 1.155 |
| A. Two low-delay relays per window: rationed random offers, weighted by measured capacity | 1.088 | 59 | 1.153 |
| B. They admit 72 users for first responses and 20 for other data, instead of 32; other users' acknowledgments and uploads avoid them | 1.090 | 48 | 1.156 |
| C. Their queue limit is 12 ms for first responses, else 4; lower upload hints | 1.088 | 48 | 1.154 |
| D. Five copies of opens and requests | 1.090 | 57 | 1.161 |
| E. Bug fix: a short message behind blocked bulk data skipped the arrival-time plan. It also keeps repair symbols | 1.090 | 56 | 1.155 |
| F. Heartbeat replies measure the relay's downlink queue (default-volunteers) | 1.287 to 1.269 | 160 to 151 | -0.009 |
| G. Uploads yield for 300 ms after an open (upload-heavy) | 1.169 to 1.164 | 95 to 95 | 0 |
| **All** | **1.002** | **-17** | 1.160 |

No change moves the p99 by itself. Alone, each costs at most 4% of bulk goodput (G: 5% of uploads), and at most 0.02% of bytes are swallowed.

Bounds (T): the old code without load gives 1.02. One offered relay without a user limit for first responses gives 1.09, and 1.05 with short queues; two, with C and D, give 0.99.

## Costs (scale 1)

- Wire ratio 1.154 to 1.160; swallowed bytes 0.015% in both.
- Goodput per request: downloads -6%, streams -5%, uploads -3%. Page p99 1.46 to 1.52 s.
- Goodput per operator core -4% (the real run).
- Lookups per 1,000 users and second, limit 3.3: 1.5 to 2.4, one seed above; default-volunteers (scale 0.3) 3.7 to 7.6.

At scale 0.3, one or two seeds each:

- **Herding margin.** Fiber has a median of 50 active users instead of 28. If it collapses at 50, it is collapsed 2-14% of the time instead of 0. herding.toml: 0%, but 1.04% on seed 3.
- Swallowed: liars.toml 0.060 to 0.066%; intermittently dropping fiber 0.09 to 0.12%.
- second-fleet: 1.73 to 1.77 and 1.65; late segments 7 to 11%.

All promises held on seeds 11-15, as did the derived criteria of the three target scenarios.

## Causes

**default-volunteers** (T): unconfigured rates alone give 1.28, churn alone 1.15. Heartbeats do not cross a relay's downlink, so fiber estimates reach twice the true rate. The queue overflows, and its learned limit falls to 8 ms. 23% of the slowest probes need a resend, and only 28% of windows have fiber. With F, settled estimates stay within about 7%.

**upload-heavy**: transfer excess is 79 ms instead of 46. Packet traces suggest that responses share the relays' round robin with uploads, which the gateway counts only afterwards. 12% of the slowest wait behind their own upload.

## Failures and wrong guesses (T)

- Weighting downloads 8:1 in the relay's queue: no gain beside A to C.
- 1,392-byte datagrams: 0.7% fewer wire bytes, same p99.
- Downloads yielding to opens: no clear gain.
- Raising rates only above 90% utilization: worse, up to 1.19.
- One relay and 48 users gives 1.02, with 39 active users: the safer option.
- A fiber relay's exit made its users attach together and collapse the others, until replacements got 8 s of jitter.
- Keeping resends off crowded fiber did not fix the overload regression (seeds 11, 14, 15).
- Not built: a rule for a response's last packets; 89% of its packets now use fiber.

## Before merging

Fix the overload regression. Only a flow's first response has priority, which under TLS is the handshake. Rate estimates still start from the configured rate, up to 8 Mbit/s. Heartbeats and hints changed format without a new protocol version. There are no new tests; two test calls have new signatures. G's limit of 16 waiting flows fixed a system test; it came last, and only the three target scenarios at scale 0.3 were rerun. Only upload-heavy changed: seed 11 had been 1.105.

## Independent check

On two unseen workloads with real sockets, one run each, the p99 went from 1.105 to 1.105 and from 1.127 to 1.094 times the ideal.
