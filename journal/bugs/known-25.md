# known-25: relays that turn hostile together swallow too many bytes (open)

**Found by** the scenario `hostile/start-time`, whose limit is 0.3% of the bytes.

**Cause.** The relays have earned large limits, and each session loses what it has in flight before a confirmation is overdue.

**Failed attempts.** One run each, at scale 0.3 with seed 1:

| Change | Swallowed | Probes' p50 and p99 (s) |
|---|---|---|
| None | 0.62% | 0.36, 0.80 |
| One user's timeout makes all sessions avoid a relay, instead of three users' | 0.50% | 0.36, 0.84 |
| No path starts above the initial limit | 0.39% | 0.47, 1.00 |

Neither meets the limit, and the first would let one user block a relay. Neither was kept.

**Test.** `internal/testing/fleet/virtual/known_issues_test.go` runs the scenario.
