# The gateway's profile beside that of `de06272`

Goodput per operator core at peak load had fallen to 0.95 times that of `de06272`, against a target of 1.25 times.
`perf record -g` of all gateway and directory processes, on `peak.toml` for 20 s, shows the cause. Both runs carried 730 to 740 Mbit/s on eight cores of a busy machine. A sample is 0.5 ms.

| Samples, callees included | `de06272` | `88884f97` |
|---|---|---|
| Total | 44,760 | 47,768 |
| Housekeeping, of which the samples of replacements take 779 | 472 | 1,836 |
| Offers | 0 | 559 |
| Repair symbols | 393 | 850 |
| Collections | 1,691 | 2,087 |
| System calls | 18,684 | 19,400 |
| All else | 23,520 | 23,036 |
