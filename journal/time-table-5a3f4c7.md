# Where the time goes after the control loop, the placement and the demand window

No launch run was made: `launch-slow-machines.toml` still fails on one machine, so a run on 256 would have answered nothing new. These are the two largest runs that one machine allows.

## One cell at peak load, on real sockets

`lirra-fleet run scenarios/peak.toml --seed 9401` at `5a3f4c7`, on 32 cores. The run is valid and passes: 746 Mbit/s, and none of 71,883 flows broke.

```text
Request times beside their lower bound
seconds  class             requests  failed (%)  p50 (ms)  bound  ratio  p99 (ms)  bound  ratio  each / own bound: p50  p99
30-150   probe             9086      0           346       174    1.99   811       560    1.45   1.93                   3.22
30-150   page              123477    0.0235      275       139    1.97   1336      538    2.48   1.75                   5.7
30-150   stream            12630     0           492       262    1.88   1786      1350   1.32   1.73                   5.47
30-150   bulk_download     414       0           2293      1197   1.92   39646     22421  1.77   1.84                   9.3
30-150   bulk_upload       1345      0           1768      1073   1.65   23336     18357  1.27   1.54                   6.3

Where the time went, by stage (mean ms)
seconds  class             requests    failed (%)  time   bound  open  handshake  upload  origin  first byte  transfer
30-150   probe             typical     0           348    178    114   0          60      65      82          27
30-150   probe             slowest 1%  0           940    561    235   0          124     337     147         97
30-150   page              typical     0           276    153    29    0          65      63      81          38
30-150   page              slowest 1%  2.35        2962   585    73    0          94      86      428         2281
30-150   stream            typical     0           495    272    0     0          60      65      102         267
30-150   stream            slowest 1%  0           2413   1574   0     0          71      75      184         2083
30-150   bulk_download     typical     0           2368   1239   117   0          62      122     85          1982
30-150   bulk_download     slowest 1%  0           56453  19599  158   0          75      81      301         55837

CPU time by purpose (mean cores per machine)
seconds  machines  cores  gateway user  gateway system  directory  worker user  worker system  runner  other  disk  stolen  idle   runnable
30-150   all (1)   32.2   0.66          0.42            0.02       2.95         2.06           0.01    2.16   0.00  0.06    23.86  0.04
```

The typical request is within twice its bound, and the p99 within 1.3 to 2.5 times. No machine is busy: the gateway uses 1.1 cores, and requests wait for round trips and relays.
A typical probe spends 114 of its 170 ms of excess on the open, which an early reply removes for TLS; this scenario's probes are plain. The slowest pages wait 2.3 s for their transfer.

## Five cells on slow machines, in virtual time

`lirra-fleet simulate scenarios/launch-slow-machines.toml` at `b7879d5`, seeds 7, 8 and 9. [The scale page](../docs/scale.md#slow-machines) compares it with `de06272`.

| Seconds | Phase | Probe p50 (ms); its bound is 170 to 210 | Failed requests (%) | Lookups/s |
|---|---|---|---|---|
| 30-50 | Steady | 543, 638, 432 | 1.5, 7.7, 1.7 | 26, 40, 28 |
| 60-70 | A gateway is killed | 787, 1,185, 533 | 14, 29, 6.9 | 188, 182, 15 |
| 70-100 | Still down, and a link is starved | 698, 733, 458 | 8.4, 12, 7.3 | 238, 279, 228 |
| 100-120 | Restarted | 589, 631, 432 | 0.37, 0.82, 0.33 | 58, 64, 33 |
| 120-140 | Directories down | 502, 517, 427 | 0.39, 0.66, 0.01 | 42, 37, 22 |
| 150-190 | Fiber relays dead | 705, 638, 549 | 17, 1.3, 0.38 | 12, 14, 11 |
| 190-210 | Returned | 595, 625, 600 | 13, 7.6, 0.74 | 10, 10, 8 |
| 210-230 | No fault | 595, 554, 527 | 0.07, **19**, 0.86 | 13, 7, 7 |
| 230-260 | No fault | 595, 482, 497 | 0.06, 0.06, 0.16 | 12, 12, 7 |

On seed 8, a typical steady stream request takes 4.6 s, of which 2.8 s wait for pacers and windows and 0.9 s behind the user's other flows.

**Why seed 8 starts worse than `de06272`.** We guessed that the tight link set the bottleneck flag for everyone. That was wrong: the build before the control loop is worse still.

| First 55 s of seed 8 | Failed probes; pages; streams |
|---|---|
| Only the tight link | 0; 0.04; 0.5% |
| Only the slow gateways | 0; 1.3; 11% |
| Both | 3.0; 9.9; 28% |
| Both, before the control loop (`c8944db`) | 10; 16; 36% |

A trace of the cells shows the cause. The two slow gateways reach the lowest weight within about 15 s, and give up 40% of their relays in the next 10 s. But their users need 40 s to leave, and a third of all flows stay there, with a backlog of up to twice the saturated level.
Meanwhile one healthy cell fills to 328 relays, carries only 165 of their 287 Mbit/s, and refuses flows. It probably holds many relays behind the tight link. From the start, the slow gateways carried half the load of the others on the same number of relays.

## What stands in the way

1. **The stall of 24 s** is behind the starved link's queue of 60 s. Attaches and link tests are still outside the credit, and need [the short attach](relay-protocol-3.md).
2. **A slow gateway uses its relays badly**, and its open flows cannot leave. It needs the gateway's rate, and a need that follows the remaining flows more closely.
3. **A cell refuses flows beside capacity that it cannot use.** The episodes of 13 to 19% on seeds 7 and 8 were not traced.
4. **The gateway's CPU time rose** by 5 to 15% per byte. A profile on a loaded machine showed no single new cost.
