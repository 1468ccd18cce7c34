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

Over TCP the first start misses 5 s, and so does one restart. The fallback waits for 1.5 s of unanswered datagrams, and a first start sends none before it has a manifest.

Not built: a public relay as a carrier, entry relays in invitations, QR codes, and passing relays to a friend.

## Wrong guesses

- **A search that ends needs no lookup.** Behind a filter that resets connections, the direct lookups had failed before the session existed, and the window had enough entry relays never to ask again. The sender had no standby and did not know that it was blocked.
- **An entry session can simply become the gateway.** Users whose directory died during the first measurement then stayed in the distant region. The exit now goes on asking for an assignment.
- **A timer suffices to renew a blocked sender's relays.** With lifetimes of 30 s, 4 of 150 seeds lost every known relay, because a window notices dead idle members late. Renewing after four dead members left 4 of 600.
  In those that were inspected, the sender had made no lookup since the block began, and all relays exited within a minute. Only more lookups by unblocked users would cure that, so it stays, as a recorded failure rate. A carrier ends such an outage.
- **Probes are harmless to the TCP fallback.** Unanswered ones made it dial the live relays too. The attach then ran over both protocols, drew four challenges, of which a window answers three, and ended on a closed connection.
  A restart took 6.1 to 8.8 s instead of 3.6 to 4.0 s. A challenge over UDP now gives that protocol a lead of one round trip.
- **A forwarded answer is like any other.** The session takes a directory's recent answer as evidence that silence means a dead link. That would have kept a blocked user's idle flows beyond the stall bound, so forwarded answers do not count.
