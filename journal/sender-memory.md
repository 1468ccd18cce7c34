# Growth of a worker's memory

In the one-hour soak, a worker with 625 senders grew from 228 to 264 MiB. We ran `soak.toml` in virtual time at scale 0.1 (375 senders, seed 1), and took a heap profile after a
collection every 150 s. The process also holds the gateway and the relays. Each figure is one run.

| Live heap, MiB | Before, at 600 s | At 3,600 s | After, at 600 s | At 3,600 s |
|---|---|---|---|---|
| `window.History` | 2.0 | 7.6 | 0.7 | 1.5 |
| `window.quarantine` | 0.56 | 1.74 | 0.34 | 0.40 |
| Everything but flow buffers | 36.9 | 46.1 | 35.3 | 39.4 |

History and quarantine together grew by 18.6 KiB per sender in those 50 minutes, and now by 2.5 KiB. The probe p99 (1.094 s), failed requests (0.31%) and goodput are equal in both runs. Swallowed bytes are 0.011% and 0.012%.

## History

| Option | Assessment |
|---|---|
| Expire entries by age | Not built. A sender cannot tell a relay that has exited from one that it has not drawn, and a blackhole that returns unknown gets data long after its first drop |
| No history, and probation for every new path | Not built. Two full-size probes per path would add about 80 bytes/s, by estimate, to an idle user's 150 |
| A Bloom filter | Not built. A filter for 8,192 relays is larger than the 2.9 KiB of IDs that the mean sender has after an hour |
| **Only the ID, once the budget can delay nothing** | 8 bytes per relay instead of 80 |

Growth therefore continues, at a seventh of the rate, to a bound of about 128 KiB instead of 640 KiB. Relays with an unproven packet have their own queue, so the others no longer displace them.

## Quarantine

Most entries belonged to relays that had exited. An entry only serves to double the next quarantine, so it may go once the relay has not been evicted again for eight times its length.

## Flow buffers

We had not suspected the harness. A worker's senders share one buffer pool, which nobody trimmed, so it kept its largest size. With a trim every 10 s, as in a production sender, six samples of all flow
buffers range from 16 to 33 MiB (mean 23.7) instead of 21 to 31 MiB (mean 26.4). They follow the load, and vary more than everything else grows.

## The launch window

At scale 0.4, the live heap grew from 162.4 to 170.5 MiB (5.0%) between seconds 150 and 450, and now from 156.3 to 161.9 MiB (3.6%). The spans in use grew by 9.3% and 8.1%.
These changes thus explain little of the 16% of resident memory that the launch run gained in that window.

`GODEBUG=gctrace=1` showed another cause. With `GOGC=200` a worker collected only about every two minutes, so half of its resident memory was garbage, and it took several minutes to level off.
`soak.toml` on real sockets at scale 0.17, with one worker, shortened to 450 s; one valid run each, side by side:

| Worker's `GOGC` | Its MiB at 60, 90, 150 and 450 s | `memory_growth_ratio`, 150 to 450 s | Its CPU time | Link lag p99 |
|---|---|---|---|---|
| 200 | 154, 184, 186, 213 | 1.099 | 346 s | 3.5 ms |
| **50** | 112, 117, 119, 124 | 1.033 | 345 s | 4.2 ms |

The launch run was not repeated with it.
