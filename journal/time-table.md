# The harness prints the time table

## Problem

The [table of the launch run](launch-time-table-de06272.md) needed two Python scripts, a scenario with 56 extra criteria, and a patch that worked only on one thread.
Its limit came from a separate study, because the harness's "ideal" is no limit: a probe's p99 was 1.04 times the ideal and 1.4 times the true bound. Nobody would repeat that after every change.

[docs/fleet.md](../docs/fleet.md#the-time-table) describes the result.

## How to see inside the transport

| Option | Hooks in the product | Real sockets | Verdict |
|---|---|---|---|
| The latency prototype: a global trace, a pointer in each flow, wait reasons from the scheduler | In 9 files | No, and one thread only | Rejected: the flows and the scheduler were being rewritten |
| The overload prototype: a purpose set before each send | In 11 files | Not for the gateway, which is another process | Rejected: most of those send sites were being deleted |
| Links only | None | Yes | Packets are encrypted, so neither flows nor purposes are visible |
| **One observer of plaintext packets** | Two nil checks in `packet.go` | Both directions, at the sender | Chosen |

Three things made the two calls sufficient:

- A flow's upload starts with the harness's unique tag, so the first stream frame reveals its session and ID. That also works behind a SOCKS5 socket.
- The purpose follows from the frames. The price is a second, skipping parser in the harness, and a test fails when it meets an unknown frame. A keepalive cannot be told from another probe.
- Each pause in a session's data is charged to the flow whose packet ends it. That separates pacing from other flows' turns without asking the scheduler. It cannot tell the access pacer from a relay's pacer or a path's window, which the prototype could.

A cursor moves from the scheduled time to the last byte, and each cause takes the time up to its own end. The parts therefore always sum to the time, also when a handshake began before the request.

## Check against the prototype

`peak.toml` at scale 0.3, seconds 20 to 70, in virtual time. The prototype's figures pool five seeds of `de06272`. These are one seed, with the demand window already merged, which shortens pacing.

| ms | Prototype | Harness |
|---|---|---|
| Bound of probes, p50 / p99 | 184 / 605 | 186 / 571 |
| Bound of pages; streams; bulk downloads | 152 / 570; 278 / 1,421; 1,082 / 11,412 | 156 / 549; 284 / 1,323; 990 / 11,412 |
| Typical probe: proxy's reply, origin, propagation | 116, 70, 96 | 111, 75, 89 |
| Typical probe: user's link with jitter, relays, pacing | 37, 38, 2 | 31, 39, 1 |
| Bound of `field.toml`'s probes (harness at scale 0.15) | 384 / 1,174 | 403 / 1,174 |

The bound differs from the prototype's in two ways. A persistent flow's first request is not charged a connect that ended before it was scheduled, and a slow reader's rate counts.
The fair relay's demand comes from the scenario's means instead of the measured requests, because a worker sees only its own.

## Cost

On a shared 32-core machine with a load average above 100, alternating with a build without the two calls:

| Measurement | With the calls | Without |
|---|---|---|
| Observer nil: CPU time per data packet of two sessions in one process, quartiles of 150 runs of 100,000 packets | 1,059, 1,346, 1,399 ns | 1,077, 1,357, 1,401 ns |
| Observer on: `simulate` at scale 0.15 on one thread, three runs | 29.5, 25.2, 25.0 s; 243 to 250 MiB | 27.3, 22.1, 22.2 s; 225 to 230 MiB |

When off, each call is two loads and a branch, and no session, path or flow has grown. When on, tracing costs `simulate` 8 to 14%, of which a profile attributes 6 points to the tracer itself.
It changes no simulated result, so there is no switch. Workers on real sockets also pay for the census; that was not measured.

## What went wrong

- The two ends were first paired by their keys. A key is a pointer behind an interface, so no session paired, and all transit time appeared as "other". They are now paired by the session's ID, and the tests require "other" to be under 5 ms.
- The first version raised a machine's output in the size test to 77 kB, against a limit of 60 KiB that lets a thousand machines' files be collected at once. Bins 10% wide, breakdowns of only the probes outside the measurement window, and coarser histograms for the other classes gave 57 kB.
  That test has three phases. A worker machine of a run with four phases and 140 users wrote 24 kB; the launch scenario's size was not measured.
- In the first run on nine loopback hosts, the last machine of the steady phase had "no measurement stands out". In the next run its cell was offered 122% of its relays' capacity, against a median of 65%. That ratio and the gateway's saturation are now indicators.
  The two planted causes, a killed gateway and busy loops on one worker's core, were named in both runs.

## TLS flows

Early replies apply to host names on TLS ports, and the harness dialed addresses. Real names on real sockets need a name server and one address per worker on a TLS port, which a machine with one address and several workers lacks.
So `run` replaces the name after the sender's predicate has seen it, and only `simulate` carries it to the gateway.
The origin's connect is added to the first response instead of delaying the first write, which takes the same time without an early reply and is right with one.

On `field.toml` at scale 0.15, one seed, early replies took the typical probe's open from 151 ms to 0, and its p50 from 835 to 719 ms. On real sockets the open took 3 ms.
