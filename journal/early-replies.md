# Early data and fast opens

A request on a new flow took two round trips through the relays: one for the open, one for the request.

**Early data.** Bytes that a client sends before the proxy's reply follow the open in their own packets. In the open's packet they would have cost the open its four copies.
They may overtake it, so the gateway creates a flow for whichever frame arrives first, and connects only for the open. Such a flow never moves to another gateway, because the first may still deliver its bytes.

**Fast opens.** Most clients wait for the reply, so `--fast-open` replies at once. A refusal would then be a reset, so the sender does that only against one of 16 credits, which it requests at the start of a session and after every fourth.
A gateway admits a credited open even when its cell is saturated, and grants none while it is saturated, short of memory or above 90% of a limit. Without a credit the sender waits for the answer as usual.
Credits are not revoked: that would need ordered messages, to save at most 16 flows per session.

It is off by default because a failed connect loses its error code, and because an open to a gateway that has just died is reset instead of moving to the standby.

On `peak.toml` in virtual time (scale 0.3, seeds 1 and 2, different commits), the probe p99 with `--fast-open` was 0.90 and 0.94 times the ideal. That misses the target of 0.8.
