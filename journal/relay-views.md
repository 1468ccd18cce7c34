# Showing each user a part of a cell

[The design](../docs/blocked-networks.md#views) describes the result.

## Problem

In a study of `de06272`, 100 invitations learned 93% of the relays of 40 cells in ten minutes, with one lookup per second each.
A limit on lookups cannot help, because honest senders need bursts and offers name relays too. The aim was under 50%, at a cost of at most 3% of the p99.

## The curve

[A model](prototypes/relay-views-model.py) with the relays of `peak.toml` gives the shares of the relays and of the capacity that 100 invitations learn. It has constant capacities and no common view.

| View of 1,000 | Equal chances, 3 cells of 40 | Chance by capacity, 3 cells | Equal chances, 9 cells | By capacity, 9 cells |
|---|---|---|---|---|
| 64 | 38%, 42% | 29%, 58% | 75%, 79% | 56%, 80% |
| 80 | 45%, 49% | 35%, 64% | 82%, 85% | 63%, 85% |
| 160 | 69%, 73% | 55%, 80% | 96%, 97% | 82%, 94% |
| 320 | 89%, 91% | 76%, 92% | 100%, 100% | 94%, 99% |

Nine cells are what an invitation sees with three regions. No view of 64 relays then stays under 50%.

Only fewer views per invitation can lower that. If a user's two standbys in each region gave the common view, three regions would cost what one costs now.
That was not built. A dead gateway's users would then all attach to the same 40 public relays of each standby, which is about 1,250 users each in a region of four cells, and failover comes first.
From five regions on, one view of 64 relays in each already shows 100 invitations 56% of 40 cells at equal chances.

`TestHundredInvitationsLearnUnderHalfOfTheRelays` runs the product's views with churn and with capacities that vary by 30%. It gives 48.7%, and 45.8% without the common view of other cells' users.
That test assumes that an invitation learns its whole view, so it bounds lookups and offers together. It does not model relays that move between cells.

## Cost

`peak.toml` in virtual time with one gateway. The first three rows are a prototype with one stratum, at scale 0.5 and seeds 11 to 13. The last two are the product at scale 1 and seeds 21 and 22.

| Views | Probe p99 (s) | Page p99 (s) | Stream p99 (s) |
|---|---|---|---|
| None | 0.827, 0.803, 0.827 | 1.22, 1.20, 1.13 | 2.20, 1.72, 1.73 |
| 80, by capacity | 0.811, 0.803, 0.819 | 1.28, 1.19, 1.12 | 2.29, 1.77, 1.73 |
| 80, equal chances | 0.819, 0.819, 0.827 | 1.31, 1.17 (two seeds) | 2.36, 1.77 |
| None | 0.803, 0.819 | 1.13, 1.19 | 1.90, 1.84 |
| The product's | 0.803, 0.811 | 1.12, 1.15 | 1.92, 1.84 |

In one run each, `load-80.toml` at scale 0.3 had a probe p99 of 0.961 s without views and 0.970 s with them, and `overload.toml` at scale 0.15 delivered 77% of the capacity either way.

Chances by capacity won: they show fewer relays, and the probes' median did not move, while equal chances raised it by 3 to 4%. They show more of the capacity.

`symmetric-users.toml` misses its criteria with and without views, and varies widely. At scale 0.25, views first raised its failed requests from 1.9 and 1.0% to 9.0 and 2.2%,
probably because traversals use up candidates. While public relays are reserved, a view now holds four times as many cone relays, so such a cell hides less.
On a later commit the figures were 7.4 and 43% without views, and 8.3 and 26% with them.

A sample now scans its table, which takes 46 µs for 1,000 relays on a loaded machine, and a lookup has two samples. That replaced the cumulative tables of the weights.

## Wrong guesses

- **The directory's three cells bound an invitation.** A gateway serves anyone who reaches it, and colluding invitations share their relays. Each could have collected its own view of all 40 cells.
- **The prefix should be the key,** so that a new identity reveals nothing. A host with many identities would then fill the whole view of the users who rank its prefix first.
