# Serving users whose network blocks the operator

[The design page](../docs/blocked-networks.md) describes the result.

## Problem

With all packets to directories and gateways dropped, five of seven cases of daily use ended without service at `de06272`, on UDP, on TCP and with only port 443 open.
A sender stored no relay, and only a directory supplied the manifest, a standby or another cell.

Real processes ran in network namespaces: 3 directories, 3 gateways and 36 relays, half of them public, at a round trip of 50 ms. Each figure is one run, and includes a 50 kB download.

| Case | Before | With forwarding and entry relays | With a front too: UDP, TCP, only 443 (s) |
|---|---|---|---|
| First start | No service | No service | 2.3, 3.1, 3.8 |
| Restart, a third of the relays replaced | No service | Served | 1.9, 2.7, 2.6 |
| The gateway dies after all relays were replaced | No service | Served | 1.5, 1.8, 1.8 |
| A second gateway dies | No service | Served | 1.4, 1.6, 1.9 |
| New gateways replace all old ones | No service | Served | Served |
| Suspension for 100 s; rolling restarts | Served | Served | Served |

## How requests reach a directory

Only the last option was built. The others were rejected by reading the code.

| Option | For | Against |
|---|---|---|
| A flow that the gateway connects to a replica, with TLS inside | The whole API at once. The gateway reads nothing | Three session round trips. A user can send any bytes from a gateway's address, including manifest uploads of 16 MB, and competes with that gateway for the directory's limits per source. Virtual time has no TLS, so no seeded test would run it |
| Session messages | No flow | A message holds 255 bytes and bypasses the scheduler. A lookup's response has 7 kB, and a manifest more |
| **A flow with one typed request, which the gateway makes itself** | One round trip. Three fixed kinds. Runs in virtual time. The directory is unchanged, and limits the user by the user's own token | The gateway reads lookups. It already knew the user's token, NAT class and order of regions |

The gateway's own candidates (`MessageLookup`) stay. They serve while every directory is down or stale, which forwarding cannot.

The gateway opens one TLS connection per request, as the sender would have. Persistent connections would save a directory three quarters of its CPU time per request, and are worth adding if most users are blocked.

### The cost to users who are not blocked

`lirra-fleet simulate --scale 0.1`, seeds 101 to 103, with and without the change:

| Scenario | Result |
|---|---|
| `peak`, `gateway-failover` | Every criterion has the same value |
| `directory-outage` | No failed request. In the outage, 1.9, 0.8 and 1.1 lookups/s instead of 1.4, 0.4 and 0.8, because a sender tries its gateway once a minute |
| `gateway-failover-no-directory` | 16 to 18% more lookups in the failover. The probes' p99 is 2.16, 2.07 and 1.97 s instead of 2.35, 2.02 and 2.55 s |

## How long entry relays last

A Monte Carlo model of a cell of 1,000 relays with the lifetimes of `peak.toml` gives the chance that one stored relay still runs. A lookup yields 52: 32 of the cell and 20 of the standby.

| Stored relays | 15 min | 30 min | 1 h | 2 h | 8 h |
|---|---|---|---|---|---|
| 20 at random | 99.6% | 88% | 40% | 6% | 0% |
| 52 at random | 100% | 99.7% | 75% | 15% | 0% |
| The cell's 20 oldest | 100% | 99.7% | 83% | 22% | 0% |

More relays gain almost as much as the oldest ones would. So candidates got no age field: it would change the lookup's format, and show a censor the most valuable relays.
The sender ranks by the age that it has observed itself. That ranking's gain was not measured.

## First contact

| Decision | Reason |
|---|---|
| Seal to the X25519 form of the directory's signing key | The manifest and invitations have no exchange key of a directory. Adding one would make the operator enter every key again |
| A carrier belongs to one directory | Replicas share no secret |
| The answer holds the root-signed manifest, not one gateway's entry | A gateway key that only a directory vouches for would let a leaked directory key read users' traffic |
| DNS transports messages of any size, with state at the name server | A token and HPKE's overhead have 172 bytes, and a name holds about 110 in a long zone |
| The name server answers only over TCP | It amplifies nothing by construction, at two more round trips between resolver and directory |
| The answer's relays become entry relays | The search and the forwarded lookup do the rest, so the exits needed no change |

At a round trip of 200 ms to the relays and the carrier, with nginx 1.22 and Unbound, until a 50 kB download has ended (s, three seeds). An unblocked first start takes 3.0 s over UDP and 4.2 s over TCP.

| Carrier and transport | First start | Restart after all relays were replaced |
|---|---|---|
| Front, UDP | 3.3, 3.3, 4.1 | 3.9, 4.0, 4.2 |
| DNS, UDP | 3.4, 3.6, 3.7 | 3.9, 4.0, 4.0 |
| Front, only TCP port 443 | 5.4, 5.5, 5.5 | 4.6, 4.9, 5.2 |

Those figures precede TLS. The fallback then waited for 1.5 s of unanswered datagrams, and a first start sent none before it had a manifest. It now dials at once after a first contact.

With TLS, in three runs each on a machine with two runnable threads per core:

| Carrier and transport | First start | Restart after all relays were replaced |
|---|---|---|
| The invitation's relays, UDP | 3.2, 3.2, 3.5 | |
| Front, UDP | 3.3, 3.5, 3.6 | 3.9, 3.9, 3.9 |
| The invitation's relays, only TCP port 443 | 4.8, 4.9, 5.4 | |
| Front, only TCP port 443 | 4.8, 5.0, 5.0 | 5.2, 5.2, 6.6 |

Over TCP the target of 5 s is still missed in about half of the first starts, and in the restarts. The session exists after 2.5 s, or 3.2 s in a restart.
The download then takes about 2 s, probably because each new connection admits one full frame at first, as a slow link needs.

A restart first waited a second for a directory, and then 0.4 s for its entry relays. Without any answer since its start, the search now begins after 0.5 s.
With the front and only TCP port 443, a restart opens its first flow after 3.3 s instead of 3.8 s. Its download ends after 4.3 to 4.8 s in ten of twelve runs and after 5.1 and 5.2 s in two, instead of 4.6 to 5.1 s. First starts take 4.2 to 4.6 s.
The machine had two to four runnable threads per core. Racing the carriers with the first probes would gain as much, but would cost a contact at each restart whose relays still run.

### The round trips of a blocked restart

A trace of the frames, with the front and only TCP port 443, at a round trip of 200 ms:

| Step | Before (s) | Now (s) |
|---|---|---|
| Wait for a directory | 0.5 | **0.25** |
| Wait for the stored relays | 0.4 | 0.4 |
| The contact: three round trips to the front, and its own to the directory | 0.75 | 0.75 |
| TCP and TLS to the new relays | 0.4 | 0.4 |
| The relay's challenge | 0.2 | 0.2 |
| The Attach that returns the cookie | 0.2 | **With the handshake** |
| The handshake, the first probe and the open | 0.75 | 0.75 |
| The download of 50 kB | 1.1 to 1.7 | 1.0 to 1.7 |

In twelve alternating runs each, on three cores that a sweep kept busy, restarts took 3.9 to 4.3 s instead of 4.3 to 4.9 s, and first starts 3.9 to 4.2 s instead of 4.2 to 4.6 s.
Six earlier restarts of the new code, beside a compiler, took 3.8 to 4.5 s.

The shorter wait costs a needless contact at a round trip from 0.65 s instead of 0.9 s, or without UDP from about 0.3 s instead of 0.45 s. That is computed, not measured.
Over UDP the handshake still follows the attach, whose padded second request tests the MTU.

The download takes four to seven round trips, because the relays dropped 29 of its first 38 packets: a new connection admits one frame, and [two reset flows on slow links](bugs/core-1.md).
Skipping the challenge over TCP would save another round trip, but an entry probe would then create an attachment.

### Relays as carriers

| Decision | Reason |
|---|---|
| The lookup travels on a TLS connection, not in datagrams | The response holds the manifest. TCP needs no chunks and amplifies nothing, and the same path serves networks without UDP |
| A relay list is a string of its own | Invitations need no new version, a friend's list needs no flag, and the Go API, the phone bindings and the configuration file take it unchanged |
| `invite` makes an ordinary lookup with the new credential | The directory needs no new request, and the list shows nothing that the invitation could not learn |
| The time of the manifest's file decides whether it replaces the invitation's carriers | A manifest has no time, and a reissued invitation may be a blocked user's only source of new carriers |

With the relays of its invitation and no further set-up, all seven cases of the first table are served on all three transports.

## TLS

| Decision | Reason |
|---|---|
| Firefox 120's ClientHello, 639 bytes | Chrome's has a post-quantum key share of 1.2 kB, ten times per window. It is uTLS's newest Firefox, and will look dated |
| A random length of its GREASE extension | Without a name the record's length was constant, and `traffic_signature.py` learned it. An invented name could be someone's domain |
| The directory signs a P-256 certificate with its Ed25519 key | No browser offers Ed25519. Manifests and invitations stay unchanged, and other clients keep the old certificate |
| The direct route and the proxy race | With the proxy first, a variable that names another sender or a former network would break what worked |
| The handshake runs on a goroutine, and the records on the event loop | The fallback's limits, backlog and metering stay as they were. The TLS server adds 262 kB to the router's program |

Seconds from the start until a response of 1 kB, with UDP blocked. Each has two users at once, on a loaded machine. The later columns also have the attach in one round trip.

| Link | Without TLS | With TLS | Also a window of handshakes |
|---|---|---|---|
| 16 kbit/s, 0.6 s | 14.0, 14.0 | No service in 90 s | 19.0, 19.1 |
| 64 kbit/s, 0.6 s | 9.3, 9.7 | 10.6, 10.7 | 10.6, 10.6 |
| 2 Mbit/s, 2 s | 26.6, 26.6 | 23.4, 23.4 | 23.4, 26.6 |
| 2 Mbit/s, 3 s | 39.6, 39.6 | 49.1, 52.9 | 39.0, 47.9 |

A window that compared each handshake with its own TCP connect grew on the slow link, because the queue lengthened both (26 and 38 s). It now uses the shortest recent connect.

## Filters in front of relays

Eight users behind a filter got a third of a cell of 12 excluded, and an unfiltered user fell from 10.1 to 7.0 Mbit/s. It now goes from 10.1 to 10.0, and no relay is excluded.

| Option | Verdict |
|---|---|
| The directory signs a tag of the user's network, and reports count per tag | A blocked user's address never reaches a directory, and the tag tells the gateway who shares a network |
| Distrust users who report many relays | In a cell with 40% hostile relays everyone does, and a filter of a few relays stays under any limit |
| **A user for whom the relay delivers contradicts the reports** | Needs nothing new on the wire. Colluders can be such witnesses |

Single runs of seed 1, each row on top of the previous one. `hostile-new-users` ran at scale 0.25, and `blocked-relays` at 0.1 or 0.2.

| Change | `hostile-new-users`: failed requests from 75 s | `blocked-relays`: goodput over offered; broken flows |
|---|---|---|
| Before | 6.1% | 0.58; 0.37% |
| Unreached paths lower the weight, and dead paths [set no bottleneck flag](prototypes/census-with-gaps.patch) | 0.57% | 1.0; 0.99% |
| The search keeps its rate, and handshakes go to untried relays | 0 | 1.03; 0.07% |

The flag was the larger part of the collapse: sessions with dead paths set it, it withheld the credit for the probes that would have evicted them, and so it never ended. The gateway's rate has since replaced that flag.

The remaining broken flows belonged to one or two users per run. Their windows waited for the eviction of a dozen dead members, and the last relay failed meanwhile.
A window with few working members now adds others at once. At scale 0.2, seeds 1 and 2 broke 8 and 12 flows before and none after, and both scenarios meet all criteria.

The price is paid against colluders. Swallowed bytes in `scenarios/hostile` at scale 0.15, one run each:

| Scenario | Before | Witnesses | Only users with as much data offset failures | A contradicted relay counts as unproven |
|---|---|---|---|---|
| `start-after-bytes` | 0.20% | 0.53% | 0.15% | 0.13% |
| `mixed-blackhole`, where a tenth of the users collude | 0.63% | 3.8% | 2.8% | **1.7%** |
| `start-time` | 0.79% | 0.92% | | 0.99% |
| `mixed-victims` | 1.04% | 1.24% | | 1.22% |

Fifteen colluders on a relay that fails everyone else look exactly like fifteen users outside a filter, so some of that price cannot be avoided.

### Relays that turn hostile together

At `88884f97`, `hostile/start-time` at scale 0.3 swallowed 1.40% of the bytes, against 0.76% at `de06272`, and its eviction p99 was 3.5 s instead of 2.7 s. A trace showed two causes.

- **Idle witnesses.** A heavy user who had finished before the relay turned contradicted all reports for 15 s. `de06272` excluded nine relays after 2.7 s; now five were excluded, after 7 to 11 s.
- **Late confirmations.** The relay also drops acknowledgments, so its last deliveries were confirmed seconds later. Each ended the pooled timeouts, and further sessions then lost first windows of up to 100 packets.

| A shortened run of 20 s, seeds 8401 to 8403 | Swallowed | Eviction p99 (s) |
|---|---|---|
| `de06272` | 1.9, 1.4, 1.7% | 2.7, 2.7, 2.7 |
| Before (first seed) | 3.7% | 3.5 |
| A confirmation ends only the timeouts of earlier packets (first seed) | 3.2% | 3.5 |
| No witness counts while a relay with 64 attached users has pooled timeouts | 2.7, 2.6, 2.1% | 2.7, 2.8, 2.8 |
| **Both** | 2.1, 1.9, 1.8% | 2.7, 2.8, 2.8 |

The whole scenario then swallowed 0.89%. `liars` went from 0.116 to 0.084%, and its eviction p99 from 3.13 to 2.83 s (seed 8401). The rest of the difference to `de06272` was not traced.
A relay with fewer users keeps its witnesses, because they may all be idle while filtered users time out.
`peak.toml` at scale 0.1, seeds 201 to 203, had a probe p99 of 0.861, 0.896 and 0.887 s before, and 0.844, 0.905 and 0.923 s after. The median rose by 0 to 7 ms.

We had first blamed the colluders, whose confirmations also end the timeouts. Without them the shortened run still swallowed 2.9%, against 1.8%.
Requiring three confirming users gave 2.7% alone. It was not kept: two users behind no filter could no longer protect a relay.

### Witnesses shielded hostile relays

The other files of `scenarios/hostile` had not been run since the witnesses were added. Ablations in runs of 40 s at scale 0.15, seed 8401, gave these swallowed shares:

| Rule | `drop-bursts` | `throttle` | `mixed-blackhole` |
|---|---|---|---|
| `de06272` | 0.14% | 0.32% | 0.81% |
| With witnesses | 2.7% | 1.6% | 3.0% |
| No witness for loss | 0.17% | 0.12% | 2.5% |
| No witness for exclusions | 2.6% | 1.5% | 0.59% |
| A witness for loss needs more packets than the report covers | 0.20% | 0.53% | |
| Also, a contradicted relay gets data only from its witnesses, but stays open | | | 2.0 to 2.7% |
| **Instead, on a relay with 64 users, a witness needs 32 packets, and two reports per witness exclude it for everyone else** | 0.18% | 0.20% | 1.0% |

Any loss-free report of four packets had voided all reports of heavy loss for a second, and such relays pass a light user's packets. One colluder had prevented any exclusion.
The last row's first two figures are with three reports per witness, which gave 1.4% in `mixed-blackhole`; one gave 1.0%. Leaving the relay open failed, probably because probes, uploads and waiting sessions still use it.

| Scale 0.3, seed 8401, one run each (%) | `de06272` | `88884f97` | Now |
|---|---|---|---|
| `drop-bursts` | 0.12 | 9.6 | 0.21 |
| `throttle` | 0.19 | 2.4 | 0.15 |
| `start-after-bytes` | 0.23 | 1.8 | 0.16 |
| `heartbeat-gap` | 0.07 | 1.2 | 0.12 |
| `min-size` | 0.04 | 0.53 | 0.06 |
| `fraction-50` | 0.08 | 0.51 | 0.07 |
| `fraction-20` | 0.10 | 0.34 | **0.40** |
| `intermittent` | 0.18 | 0.75 | **0.58** |
| `start-time` | 0.76 | 1.4 | **0.84** |
| `mixed-victims` | 1.08 | 0.79 | **0.81** |
| `mixed-blackhole` | 0.18 | 5.4 | **2.3** |

The limit is 0.3%. The eviction p99 also stays above its 3 s in `start-after-bytes`, `heartbeat-gap`, `min-size` and `mixed-blackhole`, at 3.7 to 4.9 s.
Offers alone are not the cause in `mixed-blackhole`: without any for capacity, two seeds gave 1.0 and 0.7%, as with them. [New identities](new-identities.md) traces it to offers and replacements together.

`hostile-new-users` passes, and so does `blocked-relays` at scale 0.2 with seeds 1 and 2. At scale 0.1 the latter failed 0.101% of its requests against a limit of 0.1%, and 0.056 and 0.065% on two earlier commits.
`TestRelaysThatDropBurstsSwallowLittle` guards the rule for loss.

The price: where filtered users are twice the heavy unfiltered ones of a busy relay, the other unfiltered users lose it for the exclusion's duration. No scenario measures that.

## Wrong guesses

- **A search that ends needs no lookup.** Behind a filter that resets connections, the direct lookups had failed before the session existed, and the window had enough entry relays never to ask again. The sender had no standby and did not know that it was blocked.
- **An entry session can simply become the gateway.** Users whose directory died during the first measurement then stayed in the distant region. The exit now goes on asking for an assignment.
- **A timer suffices to renew a blocked sender's relays.** With lifetimes of 30 s, 4 of 150 seeds lost every known relay, because a window notices dead idle members late. Renewing after four dead members left 4 of 600.
  In those that were inspected, the sender had made no lookup since the block began, and all relays exited within a minute. Only more lookups by unblocked users would cure that, so it stays, as a recorded failure rate. A carrier ends such an outage.
- **Probes are harmless to the TCP fallback.** Unanswered ones made it dial the live relays too. The attach then ran over both protocols, drew four challenges, of which a window answers three, and ended on a closed connection.
  A restart took 6.1 to 8.8 s instead of 3.6 to 4.0 s. A challenge over UDP now gives that protocol a lead of one round trip.
- **A forwarded answer is like any other.** The session takes a directory's recent answer as evidence that silence means a dead link. That would have kept a blocked user's idle flows beyond the stall bound, so forwarded answers do not count.
