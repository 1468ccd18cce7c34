# Showing the operator why users are slow

At `de06272` seven causes of slowness gave two kinds of row, backlogged or not, and a gateway exported no latency. The fleet page showed 2.2 Mbit/s for a download of 11, and "All cells are ready" for 21 s after the last relay's death.
[The design](../docs/diagnosis.md) had to change no trace, cost at most 0.5% of a gateway's CPU time, and allocate nothing per packet or flow.

## Choices

The alternatives were rejected by estimate, and not built.

| Choice | Alternative | Why |
|---|---|---|
| Measure at the gateway | Senders report their times | That adds packets, and users could invent the values. The price is that uploads have no diagnosis |
| Sample the long flow that read last | Visit all flows | 200,000 flows at one cache miss each per second would take about 2% of a core |
| A timer of 8 bytes per flow | Two full timestamps | The flow's size class had 8 bytes left |
| The gateway pushes percentiles | It pushes histograms | The page needs no sum over cells, and Prometheus has the buckets |
| The feed ignores `CellHealth` | Compare whole summaries | A changed percentile would use the feed's budget, and so change what gateways learn |
| Count silent relays | Remove them sooner | The delay after a mass silence protects a cell from the gateway's own outage |

## Results

| Measure | Value | Method |
|---|---|---|
| The page shows 3.5 of 3.9 Mbit/s and the limit | After 6.0 to 6.1 s | `TestFleetPageDiagnosesADownloadAndARelayOutage` in Chromium, three runs |
| It warns of the death of all relays | After 3.7 to 4.1 s | The same |
| Traces | `result.json` is identical | `peak`, `crisis` and `relays-mostly-lost` at scales of 0.01 to 0.03, with and without the change |
| CPU time in the new functions | 0.42%, 0.13%, 0.13%: 5 of 2,284 samples | Profiles of `bench cost-gateway --users 300 --relays 128 --rate 300Mbit --duration 40s`. The 95% bound is about 0.5%. That load has no lasting backlog, and no page was open |
| Allocations per packet | 0.039 to 0.040; before, 0.041 | The same |
| Wrong limit | `link` in 13 of 500 seeds, `few_relays_without_a_rate` in 1 of 100, twelve other cases in 0 of 48 to 100 | `TestReportNamesTheLimit`, which requires the right limit in each second from the 10th to about the 14th |

The five failures of `link` that were examined all said `loss`, with 5% to 15% of the packets really lost on a link without random loss. The failure of the relays without a rate was not examined.

## What failed

- A flow with packets to send first counted as waiting for the network. A slow reader grants credit in steps, so one of three such users showed `link`. Only a lasting backlog counts now.
- Any recent read with an empty socket first counted as a wait for the origin, which fits a series of quick responses on one flow too. The profile showed it: the sampler took about 0.4% in a benchmark in which nobody waits.
- With full relays tested before loss, 9 of 50 users with 12% to 25% loss showed `few relays`. Requiring the scheduler's verdict for `cell` made 2 of 50 starved users show `link`.
- Excusing loss after an overflow repaired only 1 of 5 shallow queues, because the rate control takes the others' loss for random. It was removed.
- A wrong guess: that a round trip of 1.1 s limits a download. That user filled eight relays of 2 Mbit/s within 10 s and kept only those eight of 24, so `few relays` was right. The test's distant user has relays of 50 Mbit/s.
