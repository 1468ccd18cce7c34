# Relays that keep changing their identity

**Result: the cause is known, and no fix was kept.** `hostile/mixed-blackhole` swallows 1.0 to 2.4% of the bytes, against a limit of 0.3% and 0.18% at `de06272`.
Its relays pass 10 kB per user, then drop, and return every 20 s with a new key in a new address prefix. A tenth of the users collude.

Capacity offers and replacements bring a new relay to users within seconds. Short-lived honest relays need that, and the gateway cannot tell the two kinds apart before users have lost data.
Colluding witnesses then delay the exclusion.

All figures are single runs in virtual time at scale 0.3, unless a table says otherwise. Seeds differ by up to a factor of three, so smaller differences prove nothing.

## Ablations

These runs measure seconds 30 to 60. The figures are the swallowed share in percent.

| Change | Seed 8401 | Seed 8402 |
|---|---|---|
| None | 3.3 | 0.95 |
| `de06272` | | 0.10 |
| Scenario: the true rate is advertised | 2.1 | |
| Scenario: no colluders | 0.67 | |
| Scenario: **identities are kept** | **0.10** | |
| No witness for loss | 2.9 | |
| Two reports per witness also exclude a relay that is not busy | 2.5 | |
| Witnesses do not keep an excluded relay | 1.9 | |
| No witness for exclusions | 1.3 | |
| No capacity offers | 2.6 | |
| No replacements | 1.3 | |
| No replacements and no witness for exclusions | 0.50 | |
| **No capacity offers and no replacements** | **0** | **0** |

Views, the preference for idle relays and the bound on first windows were not disabled. Without witnesses for exclusions, 11 honest relays were excluded instead of none.

**More users meet each identity, and each loses what it lost before.** With seed 8402, 48 pairs of a user and an identity lost bytes at `de06272`, with a median of 14 kB.
Now 361 pairs do, with a median of 15 kB (in a run that counted all failed users against the witnesses, and swallowed 0.82%).
Two thirds of those bytes are dropped within 0.3 s of the pair's first drop, before that user can report anything.
Two thirds are uploads, whose first window the proof of delivery does not bound.

## Options

These runs measure the scenario's own window, seconds 30 to 90.

| Option | Seed 8401 | Seed 8402 | Seed 8403 |
|---|---|---|---|
| Unchanged | 2.4 | 1.3 | 0.97 |
| A: users beyond the report limit also count against witnesses | 1.7 | 1.4 | 0.90 |
| A and B: a new relay is restricted for a minute | 0.39 | 0.34 | 0.44 |

**A** (`prototypes/count-all-reporters.patch`). A user may report two relays in two minutes, and new identities exhaust that limit. Over half of the reports on the longest-lived ones were discarded, so 27 reports faced 19 witnesses.
The gain is within the seeds' range, and filtered users would take more busy relays from the others, so it was rejected.

**B** (`prototypes/restricted-new-relays.patch`, on top of A). For three minutes after any relay has had enough reports, each new relay spends its first minute without capacity offers,
with the weight of at most 1 Mbit/s, and without shared proof of delivery. It still misses the limit, and honest relays pay for it:

| Scenario (scale, seed) | Probe p99 (s), unchanged | With A and B |
|---|---|---|
| `peak` (0.3, 8401) | 0.87 | 0.87 |
| `liars` (0.3, 8401) | 0.86 | 0.90; the eviction p99 is 3.07 s instead of 2.92 s, and fails |
| `load-80` (0.2, 8401) | 0.88 | 0.90 |
| `hostile-new-users` (0.25, 1) | 0.84 | 0.82 |
| `blocked-relays` (0.2, 1) | 2.97 | 3.07 |
| **`short-lived-relays`** (0.2, 8401) | **0.93** | **1.30, which fails**; the median probe takes 1.67 times its ideal instead of 1.02 |

One hostile relay every three minutes would keep the restriction in force for a whole cell. So B was rejected too.

Untried: a bound on the sender's first window on an unproven relay, which would address the uploads. The sender does not know the relay's proof today.

## The other two scenarios

| Seconds 30 to 60, seed 8401 (%) | `intermittent` | `fraction-20` |
|---|---|---|
| `de06272` | 0.34 | 0.14 |
| Unchanged | 0.84 | 0.34 |
| No witness for loss | 0.73 | 0.30 |
| No witness for exclusions | 0.68 | 0.38 |
| No capacity offers | | 0.27 |
| No offers of either kind and no replacements | 0.35 | 0.29 |

`intermittent` seems to have the same cause: about 1,700 pairs lost bytes, against 316 at `de06272`.
**`fraction-20` is unexplained.** Its excess is large packets to users (2.3 MB against 0.5 MB). The eviction p99 was not traced either: it stayed at 3.8 to 4.5 s in every ablation of `mixed-blackhole`.

## Wrong guesses

- **Offers are not the cause.** Removing them alone changes little, because replacements then bring the users, and the reverse.
- **The witnesses are the cause.** Without them, and even without colluders, the share stays above twice the limit.
- **An exclusion could follow the host.** Each identity has a new prefix.
