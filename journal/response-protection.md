# Priority and repair symbols beyond a flow's first message

## Problem

Only a flow's first message had priority, copies and repair symbols. Under TLS that is the handshake. Beside a TCP download, a burst of 50 kB loses up to a third of its packets when the queue is full.

## Options

Virtual time, scale 0.3, seed 1, so differences of 0.03 in a p99 are noise. Changes E and F of [the tail latency prototype](tail-latency-prototype.md) were adopted too; E was not measured alone.

| Option | Gain | Cost |
|---|---|---|
| The first four exchanges within 8 KiB, and symbols for every later sole response | field.toml p99 from 1.27 to 1.16 times the ideal | Wire ratio from 1.160 to 1.223 there, and from 1.154 to 1.182 on peak.toml |
| Later responses get one symbol per 12 packets and no fixed one | The same p99 on peak.toml | 1.172 |
| **Those symbols only after a second without data** | Not measured: no scenario times such a request | 1.170 |
| Up to 60% more packets behind other traffic, with 32 symbols per block | `requests-beside-tcp` from 0.57 to 0.25-0.47 times TCP's p99, together with the sampling changes in [access-link.md](access-link.md) | Only on shared links |
| F: every heartbeat of a fast relay gets a reply, which measures its downlink | default-volunteers.toml from 1.52 to 1.38, together with the first row | Ten small packets per second and fast relay |

A larger in-flight limit for those responses gained nothing.

## Remaining

Responses of 100 kB and more on links of a few Mbit/s overlap, and their p99 is 0.5 to 1.0 times TCP's. The link's rate, not loss, bounds them.
