# A trial of the gateway's link must halve the loss

On some seeds of `second-fleet` at scale 0.3, 13 to 60% of the requests failed. A bisection pointed to the slower growth of the gateway link's limit.

A trace of seed 2 showed the cause. The relays' loss reached 6.5% and started a trial. The lower rate reduced it to 4.1%, which passed the test of two thirds.
The gateway then held its sessions near 75 Mbit/s for 30 s, although its link has no bottleneck. The earlier, accelerating growth had ended such a false limit sooner.

| Change | `second-fleet` | Tests of a real bottleneck |
|---|---|---|
| None | Seeds 1 to 8 fail 0.004 to 15.6%; four exceed 0.1% | Pass |
| The earlier controller | No collapse in six seeds, up to second 120 | Up to 16% loss |
| Drop the limit once it is below the trial's rate | Seed 2 is unchanged. We had guessed wrongly that repeated decreases were the cause | Pass |
| Half the loss, and accelerating growth | No collapse in eight seeds, up to second 60 | Use 93% of the link (limit 95%) |
| The same without `departureGain` | Not completed | The same |
| **Half the loss** (`bc8ad55`) | Seeds 1 to 8 fail 0.004 to 0.17%; two exceed 0.1% | Pass; 24 new seeds lose at most 1.6% |

A false limit is now rarer, but would last as long as before.
