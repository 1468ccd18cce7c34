# Loss that all paths share

The audit saw 7 of 10 honest relays evicted while the user's own queue overflowed, and a policer evicted up to five of six.
`shared_loss_test.go` reproduces both in virtual time, with transfers of 40 s behind a policer, a queue that is full for 10 to 50% of the time, or 5 to 20% of random loss.

## Cause

Three rules failed a path: lost probes, sustained loss and a loss streak. Each was guarded by the session's average loss over 64 full packets.
With ten paths that average forgot ten times faster than a path's own, and small packets, which a policer passes, diluted it. Paths failed at an average of 0 to 18%.

## Options

| Version | Runs with an eviction |
|---|---|
| The session's average | 114 of 180 |
| Each path's last 32 outcomes against the other paths', at a chance of 1 in 100,000 | 4 of 180 |
| Also three times the others' loss for data, because a queue drops whole bursts (kept) | 3 of 450 |

Not built: one sequential test in place of all three rules. By calculation it would evict a relay with 10% loss within thousands of packets.

The first version evicted a lossy path that had no other to compare with, as behind a firewall that leaves one relay. The other paths now need as many outcomes as the judged one.
We found that by reading the code after one failure of `TestFirewallThatAllowsOnlyTCPPort443`, and did not confirm that it was the cause.

The cost is a later verdict on a lossy link: 5 lost probes at 3% loss, 10 at 16% and 41 at 50%. The lease keeps the eviction bound without a verdict.
The hostile scenarios of the fleet were not measured again.

## A dead window beside quarantined relays

In the audit all 13 members of a window died in a cell of 22, and no other relay was attached. We infer that the others were quarantined after false verdicts.
A simulation of that broke the flow in 8 of 8 runs. After 1.2 s without an answer of any former member, a small cell's quarantined relays now have the short quarantine. None of 80 runs then failed.
