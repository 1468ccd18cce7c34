# The crisis across 30 cells, and an upgrade across machines

**Questions.** One machine runs `crisis.toml` on real sockets only with a few cells. Does it hold when 30 cells with uneven relays are balanced at once?
And do sessions that continue through a restart end the storm of [the last launch run](launch-run-second.md)? One machine never showed that storm, but a run at a quarter of the launch size did.

The smallest cluster for both has 21 machines and 102 cores: ten for gateways, ten for workers and one for the directories.

## The crisis

**Answer.** **Neither of two runs passed.** In the first, the directories were too small for the arrivals. With larger ones, every criterion held except the promise that no flow breaks: 10 of 212,328 did.

`crisis.toml --scale 2.5 --gateways 30`, seed 83001, `17aad400`: 2,500 relays, 25,000 users and 1.9 Gbit/s. Both runs are valid.

| Measure | One directory machine of 2 cores | Two of 8 cores | Limit |
|---|---|---|---|
| Broken flows; longest stall (s) | 0; 4.3 | **10**; 9.3 | 0; 10 |
| Failed probes; chat, in seconds 100 to 135 (%) | **11.5; 16.9** | 0.11; 0.10 | 2; 2 |
| Failed chat in seconds 135 to 200 (%); refusal p99 (s) | **1.3; 9.0** | 0; 0.61 | 0.1; 1 |
| Probe p95 in seconds 100 to 170 (s) | **Infinite** | 1.3 | 3 |
| Failed requests from 30 s after the return (%) | 0.016 | 0.018 | 0.1 |

### The broken flows of the second run

They stalled and were reset in seconds 118 to 124, so their stalls began with the relays' exit at second 110 or just after it. The result describes three, all of one page that one new user had opened at second 109.
**The cause is not known**, and no simulation broke a flow. The probes of seconds 110 to 112 had a p99 of 19 s, so more sessions than those recovered slowly.
A guess: a window that has just started is small and consists of public relays. It loses them all with a chance of about one in 16, and then competes with the next waves for the remaining public ones.
A directed test would kill a new session's whole window and half of its candidates while other users arrive.

### The directories of the first run

Of the failed probes, 99% were new users'. 17,750 requests were refused as "gateway unreachable", against 4,429 for overload.

**Cause.** Both replicas shared a machine of two cores, on which the tunnel and other tenants took about 60% of the busy time. By its output it served about 550 lookups per second at most, and the mean demand was 556.
The scenario's users arrive in six instantaneous waves of 2,778. The samples show the machine saturated for 2 to 4 s after each wave, and then nearly idle until the next.
A replica refused after 0.5 s of saturation, and those users retried 5 to 10 s later, mostly into the next wave. Each needed about 3.5 connections, and the last were served 20 s after the last wave. Their opens waited 9 s.
Our plan had sized the directories for the mean rate, and without the tunnel's cost.

**Change.** A replica now queues for 3 s before it refuses. We measured two real replicas that shared one core with a busy loop, and production clients with a sender's retry times. Each cell lists alternating runs on a loaded machine.

| Users without an answer after 7 s (%) | Refusal after 0.5 s | After 3 s |
|---|---|---|
| Waves of 3,000, 6 s apart | 12.5, 0, 0.3 | 0, 0, 0 |
| Waves of 6,000 | 23, 14, 13 | 2.7, 6.8, 8.2 |
| 3,000 per second for 10 s, a lasting overload | 77 | 81 |

[The load generator](prototypes/directory-waves_test.go.txt) is a test for `internal/testing/bench`. Also skipping the connections that their clients had closed gave 0% with waves of 6,000 in one run. Its run in a lasting overload was cut short, so it is not merged.

- The longer queue **would not have rescued this run**, whose mean demand equalled the capacity. The second run did not have it either. Its directories used 1.5 of their 16 cores on average during the arrivals, tunnels included, so the waves and not the mean set their size.
- An earlier retry would fill the idle gaps, but adds refusals to a lasting overload. We did not try it.
- An open behind overloaded directories still waits 9 s. The refusal of a handshake is not authenticated, so a censor could forge it, and the sender meanwhile tries its entry relays.

## The launch scenario with an upgrade

**Answer.** The upgrade of all ten gateways at once broke no flow, failed no request and caused no lookups. The run is valid and **meets every launch target, at 7.5% of the launch size**.
It does not show that the launch run passes. Its machines lost 0.1 to 0.2 cores to other tenants, against 0.3 to 2.2 in that run, and no tunnel had a p99 above 56 ms. The earlier code was not run on this cluster.

`launch-upgrade.toml --scale 3 --gateways 10`, seed 83002, `17aad400`: 3,000 relays, 11,250 users and 2.2 Gbit/s. The limit is the lower bound of the users' links and distances.

| Steady probes | Time (ms) | Limit | Open | Upload | Origin | First byte | Transfer |
|---|---|---|---|---|---|---|---|
| Typical | 378 | 179 | 125 | 67 | 60 | 91 | 35 |
| The slowest 1% | 1,052 | 499 | 238 | 160 | 306 | 155 | 194 |

The p99 is 0.90 s, 1.5 times its limit of 0.60 s. Each triple is the median worker machine, the 90th percentile and the last one.

| Seconds | Phase | Probe p99 per machine (s) | Failed requests | Broken flows | Lookups/s, scaled to launch |
|---|---|---|---|---|---|
| 30–100 | Steady | 0.90, 0.94, 1.04 | 0.03% | 0 | 3 |
| 110–120 | One gateway killed | 0.85, 0.94, 1.88 | 3.7% | 7.5%, with its own | 1,640 |
| 120–150 | Still down | 0.94, 0.99, 1.02 | 0.003% | 0 | 7 |
| 150–170 | Restarted | 0.86, 0.98, 1.06 | 0.003% | 0 | 710 |
| 190–220 | Directories down | 0.86, 1.04, 1.16 | 0 | 0 | 14 |
| 250–290 | Fiber relays dead | 1.05, 1.22, 4.31 | 0.013% | 0 | 380 |
| 310–330 | 20 s after their return | 0.95, 1.01, 1.16 | 0.003% | 0 | 5 |
| 360–390 | All gateways upgraded | 1.65, 1.92, 2.03 | 0 | 0 | 16 |

In 503,000 flows there was no wrong byte, silent truncation or overcount. The longest stall was 9.2 s, and the slowest eviction took 7.1 s.

| Mean cores when steady | Cores | Computing | Socket calls | Sending (tunnel and kernel) | Origin proxy | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|
| Gateways, first 90% | 3 | 0.22 | 0.19 | 0.74 | 0.26 | 0 | 0.10 | 1.49 |
| Workers, first 90% | 7 | 1.24 | 0.89 | 0.77 | | 0 | 0.23 | 3.86 |

**Why the last were last.** In the kill, the last worker held that gateway's users. Without the fiber relays, one gateway's machine lost 40% of its CPU time to other tenants, and its weight fell to 1%.
It was still there 100 s after its delay had returned to 2 ms.

## The crisis again

**Question.** A window that is left with one relay now [replaces the others at once](window-loss.md), which is our best explanation of the ten broken flows. Only a run across machines broke any. Does the same run on the same sizes of machines still break one?

**Answer.** At `ce5911b`, **none of 212,416 flows broke**, and the longest stall was 5.2 s. One run cannot prove the explanation. The run is valid, and **fails** two other criteria: from 30 s after the relays' return, 0.47% of the requests failed (limit 0.1), and the probes' p99 was 3.1 times the ideal (1.5).
Both belong to one worker, which had 53% of its CPU time stolen and failed 4.7% of its requests. The other nine failed 0 to 0.1%, with a p99 of 1.0 to 1.3 s.

A 16 s run of `peak.toml` on each worker beforehand had cost that one and two others 85 to 96 CPU seconds, stolen time included, and the rest 23 to 42. We had replaced none.

**A further question.** Does the run pass on workers that were chosen by that measurement before the start, ten of fourteen? It is the last run, whatever its result.

**Answer.** **No, it was worse.** At `8cb5def` the run is valid and keeps the stall bound, with 9.2 s, but **5 of 211,702 flows broke**, and four other criteria failed: a probe p95 of 3.4 s (3), a refusal p99 of 1.15 s (1), and afterwards 1.5% of failed requests and a p99 of 25 times the ideal.
The stolen time came after the measurement. Two gateway machines lost 45% of theirs throughout, and one worker, the second best before the start, lost 58% after the relays' return. It had four of the broken flows and failed 13.5% of its requests then.
The fifth flow broke at second 136 on a worker that lost 25%, and was not traced. The other nine workers failed 0.01 to 0.5% afterwards, so five of them missed the limit too.

We guessed wrongly that a short measurement selects quiet machines. The runs also differ in their code, so a regression between the two is not excluded. A first start of this run was refused for its start time, and measured nothing.
