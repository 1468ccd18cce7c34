# Journal

Each file records one design decision: the problem, every option with its measurements, and the wrong guesses. An entry describes the code of its time.
[The docs](../README.md#documentation) describe today's.

[bugs/](bugs/) has one file per bug, named by its ID in the [known issues](../docs/known-issues.md). [prototypes/](prototypes/) has the patches that were not merged.

## Scale and overload

- [The launch run after the control loop, the placement and the demand window](launch-run-281441b.md)
- [The launch run after the stable weights](launch-run-second.md)
- [The launch run after the hold and the continued sessions](launch-run-third.md)
- [The launch run with two workers per cell](launch-run-fourth.md)
- [The crisis across 30 cells, and an upgrade across machines](cluster-surge-and-upgrade.md)
- [Why slow machines failed requests](slow-machines.md)
- [One rate for a shared bottleneck](gateway-rate.md)
- [What fills a sudden shared queue, and the hold of the credit](credit-hold.md)
- [What refills a sudden queue](sudden-queues.md)
- [Serving short flows first, and admitting sessions](surges.md)
- [Keeping messages and short requests working in a crisis](crisis.md)
- [The ten broken flows of the crisis, and the surge scenarios](window-loss.md)
- [Replacements from the gateway, a relay's NAT entries, and port mapping at senders](replacements-and-nat-entries.md)
- [Relays that drop a part of the packets](partial-droppers.md)
- [A move from cellular to Wi-Fi](address-moves.md)
- [Where the time goes after the control loop, the placement and the demand window](time-table-5a3f4c7.md)
- [The launch run's conditions on one machine](launch-conditions.md)
- [Where the time goes at launch size (`de06272`)](launch-time-table-de06272.md)
- [Running the launch size on separate machines](launch-size.md)
- [Figures of the earlier launch runs](launch-size-runs.md)
- [Overload](overload.md)
- [Hosts that are short of CPU time](cpu-starvation.md)
- [A trial of the gateway's link must halve the loss](gateway-link-trial.md)
- [Gateway and directory faults](gateway-faults.md)
- [Scenarios that regressed after `327d0ea`](scenario-regressions.md)

## The session: liveness and the promises

- [One control loop and its credit](control-loop.md)
- [Session protocol 2](session-protocol.md)
- [Bounds for stalls and evictions](promise-bounds.md)
- [Two state machines for liveness](liveness-state-machines.md)
- [Which liveness mechanisms are needed](liveness-ablation.md)
- [Progress of every accepted flow](progress-rounds.md)
- [Why the stall and eviction bounds could be exceeded](unreported-drops-and-writes.md)
- [Loss that all paths share](shared-loss.md)
- [Limits of the session keys](key-limits.md)
- [ChaCha20-Poly1305 for senders without AES instructions](packet-cipher.md)
- [Faults where features meet](feature-interactions.md)

## Flows

- [The flows' package](flows-package.md)
- [Flows that survive a gateway's restart](gateway-restarts.md)
- [Sessions continue through a gateway's restart](session-restarts.md)
- [The longest stall of an upgrade](restart-stalls.md)
- [Early data and fast opens](early-replies.md)
- [Flow buffers and resets](flow-buffers.md)
- [Closing connections and sessions](closing-connections.md)
- [UDP as datagrams](datagrams.md)
- [Origin connections](egress.md)

## Speed: the window, scheduler and rate control

- [A relay window that follows demand](demand-window.md)
- [What limits downloads, pages and the other targets of the demand window](download-limits.md)
- [The relay window and the three failures at scale](relay-window.md)
- [A fast relay in every window](fast-relays.md)
- [Pooled relay state and the rate estimator](pooled-relay-state.md)
- [Tail latency](tail-latency.md)
- [Probe p99: a prototype against 327d0ea](tail-latency-prototype.md)
- [Priority and repair symbols beyond a flow's first message](response-protection.md)
- [Which scheduler and redundancy rules are needed](data-path-ablation.md)
- [Rate control on the user's link](access-link.md)
- [Heavy loss, fades and short queues on the user's link](loss-and-fades.md)
- [Rate drops and longer routes](rate-drops-and-routes.md)
- [A delivery-rate model for the access link](rate-model-prototype.md)
- [Rate control: delay mode with a switch to CUBIC](rate-switch-prototype.md)

## CPU time and memory

- [The event loop](event-loop.md)
- [Gateway CPU time at peak load](gateway-cpu.md)
- [The gateway CPU prototype](gateway-cpu-prototype.md)
- [A gateway's CPU time by event, and its saturation](gateway-cpu-by-events.md)
- [Datagrams by purpose, shorter masks, and prefetches](datagram-budget.md)
- [The gateway's profile beside that of `de06272`](gateway-cpu-profile.md)
- [Growth of a worker's memory](sender-memory.md)

## Placement and the directory

- [Users follow machines, and relays follow load](users-follow-machines.md)
- [Weights that noise does not move](stable-weights.md)
- [A rate lowers the weight only if the gateway's own link shows it](own-link.md)
- [Gateways stay spare while their region has few relays](spare-gateways.md)
- [The placement's targets, and what bounds the two that it misses](placement-targets.md)
- [Failing over without a lookup](failover-without-lookups.md)
- [One owner for cell placement](cell-assignment.md)
- [Placing relays in cells](cell-placement.md)
- [Directory: cost per lookup and refusal under overload](directory.md)
- [Directory requests on slow links](directory-timeouts.md)
- [Gaps in the control plane, found by reading and by trying mistakes](control-plane-gaps.md)

## Relays and reachability

- [Relay protocol 3: one design for the attach, the masking and the header](relay-protocol-3.md)
- [Serving users whose network blocks the operator](blocked-networks.md)
- [Showing each user a part of a cell](relay-views.md)
- [Registration and NAT classification](relay-registration.md)
- [Classifying relays per family, and keeping their mappings](relay-classification.md)
- [The relay's rate limit and queue](relay-queue.md)
- [Reaching relays from behind a symmetric NAT](reachability.md)
- [TCP fallback](tcp-fallback.md)
- [The TCP fallback on slow links and small MTUs](fallback-on-slow-links.md)
- [Falling back to TCP where UDP is impaired but not silent](impaired-udp.md)
- [Strategies against the defenses](hostile-strategies.md)
- [Hostile relays that keep changing their identities](new-identities.md)
- [Packaging for routers, laptops and phones](volunteer-packaging.md)

## Operators and clients

- [Direct routes](direct-routes.md)
- [The Windows build under Wine, and volunteers without a terminal](windows.md)
- [A grow-only set of signed records](signed-set.md)
- [An omitted data cap keeps the stored one](stored-data-cap.md)
- [Manifest, policy and keys](signed-documents.md)
- [The operator's daily work](operator-tools.md)
- [Showing the operator why users are slow](operator-diagnosis.md)
- [Logs and the admin port](logging-and-admin-port.md)
- [Settings, local networks and deployment tests](command-line.md)
- [Plain HTTP through the proxy](http-proxy.md)
- [The TUN device](tun-device.md)

## Tests and instruments

- [Seeded tests are judged by failure rates](failure-rates.md)
- [The harness prints the time table](time-table.md)
- [Virtual time](simulation.md)
- [Fleet harness](fleet-harness.md)
- [The checker and the load generator](checker.md)
- [Field conditions in the fleet](field-conditions.md)
- [Checks that could not fail, and one benchmark command](instruments.md)
- [The fault benchmark and the MPTCP comparison](fault-benchmark.md)
- [The independent check](independent-check.md)
- [What changed for users of `de06272`](upgrade-from-de06272.md)
- [Review of changes to fault tests](test-changes.md)

## Comparisons and other records

- [What we took from production relay clients](prior-art.md)
- [Alternating comparison of `81d8040` with three earlier commits](alternating-comparison.md)
- [Measurements up to `327d0ea`](earlier-measurements.md)
- [Changes that are not merged](unmerged-changes.md)
