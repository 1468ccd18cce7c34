#!/usr/bin/env python3
"""Prints the share of relays and of capacity that 100 invitations learn if each sees a view of some of 40 cells.

The cell has the classes of scenarios/peak.toml. A view has one stratum, which favors public relays. Capacities are constant.
"""
import math, random

CLASSES = [(430, 480, 0.6, 0.05, 0.35), (360, 900, 0.7, 0.45, 0.05), (167, 1500, 0.7, 0.15, 0.1), (13, 20000, 0.25, 0.8, 0)]
generator = random.Random(1)
relays = []
for count, median_kbit_s, sigma, public_share, symmetric_share in CLASSES:
    for _ in range(count):
        draw = generator.random()
        relays.append((generator.lognormvariate(math.log(median_kbit_s), sigma), 1.5 if draw < public_share else 0.5 if draw > 1 - symmetric_share else 1))


def compute_chances(view_size, exponent):
    low, high = 1e-12, 1e3
    for _ in range(80):
        scale = math.sqrt(low * high)
        chances = [min(scale * factor * capacity**exponent, 1) for capacity, factor in relays]
        low, high = (scale, high) if sum(chances) < view_size else (low, scale)
    return chances


for exponent in (0, 1):
    for view_size in (64, 80, 160, 320):
        row = []
        for cell_count in (3, 9):
            learned = [1 - (1 - chance * cell_count / 40) ** 100 for chance in compute_chances(view_size, exponent)]
            capacity_share = sum(share * relay[0] for share, relay in zip(learned, relays)) / sum(relay[0] for relay in relays)
            row.append(f"{cell_count} cells: {sum(learned) / len(relays):.0%} of relays, {capacity_share:.0%} of capacity")
        print(f"exponent {exponent}, view {view_size}:", "; ".join(row))
