# Early data and fast opens

A request on a new flow took two round trips through the relays: one for the open, one for the request.

**Early data.** Bytes that a client sends before the proxy's reply follow the open in their own packets. In the open's packet they would have cost the open its four copies.
They may overtake it, so the gateway creates a flow for whichever frame arrives first, and connects only for the open. Such a flow never moves to another gateway, because the first may still deliver its bytes.

**Fast opens.** Most clients wait for the reply, so `--fast-open` replies at once. A refusal would then be a reset, so the sender does that only against one of 16 credits, which it requests at the start of a session and after every fourth.
A gateway admits a credited open even when its cell is saturated, and grants none while it is saturated, short of memory or above 90% of a limit. Without a credit the sender waits for the answer as usual.
Credits are not revoked: that would need ordered messages, to save at most 16 flows per session.

It is off by default because a failed connect loses its error code, and because an open to a gateway that has just died is reset instead of moving to the standby.

On `peak.toml` in virtual time (scale 0.3, seeds 1 and 2, different commits), the probe p99 with `--fast-open` was 0.90 and 0.94 times the ideal. That misses the target of 0.8.

## Early replies by default

**Problem.** A probe at peak load took 359 ms against a lower bound of 184 ms, and two thirds of the gap was the round trip for the proxy's reply. Scheduling had at most 35 ms left to give.

**Decision.** SOCKS and CONNECT requests for a host name on a TLS port get the early reply. Such a client speaks first, and has no other address to try. The three objections above are met as follows.

| Objection | Answer |
|---|---|
| A failed connect loses its error code | The next open of that target waits. The entry ends with the target's next success or by eviction from an LRU cache, so it needs no lifetime |
| Credits bypass admission | One predicate grants and revokes them: the gateway would admit the opens anyway. Without revocation, a prototype's downloads in overload fell from 0.65 to 0.08 Mbit/s |
| The open cannot move to the standby | Once one open is unconfirmed for longer than the slowest healthy path's round trip, all wait, and can move |

| Rejected | Why |
|---|---|
| Move a flow whose only bytes are one ClientHello | The prototype lost no probe that way, but a ClientHello can then reach the origin twice, against promise 2 |
| Reply early only to targets that this sender has reached | It gained 12 of 120 ms in the prototype |
| Request credits only at the first eligible open | The first page of every session would wait |

**Gain alone.** `field.toml` in virtual time at scale 0.3, seconds 20 to 70, seeds 9101 to 9103, with `--fast-open=false` and the default on the same build. No probe or page request failed.

| ms | `false` | Default | Lower bound |
|---|---|---|---|
| Probe p50 | 657, 684, 631 | **512, 533, 492** | 353 to 361 |
| Probe p99 | 1,632, 1,682, 1,649 | **1,391, 1,377, 1,419** | 1,139 to 1,185 |
| Page p99 | 1,974, 2,829, 1,916 | 1,804, 2,612, 1,822 | 869 to 914 |

**Cost.** `gateway-failover.toml` with TLS probes and pages, at the same scale and seeds, kills one of four gateways. It breaks 1,037, 1,150 and 1,079 flows without early replies, and 33, 42 and 42 more with them: 3 to 4%.
In the 10 s after the death, 2.6 to 4.7% of all probes fail instead of none. Users open so rarely that the rule for overdue opens seldom applies before the outage is detected.
