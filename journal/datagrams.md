# UDP as datagrams

UDP was carried in a reliable stream. With 1% loss, 28% of a video call's packets were over 60 ms late. After an outage, packets arrived 5.6 s old, and overload queued 2.3 s.

| Option | For | Against |
|---|---|---|
| A datagram frame, as in QUIC | Simple on the wire | A packet holds 1,160 bytes and QUIC needs 1,200, so it needs fragments, reassembly and deduplication. It also needs its own scheduling, and without resends relay loss reaches the application twice |
| Delimited frames in the flow's offset space (chosen) | Fragmentation, packing of small datagrams, resends, copies and scheduling are the stream's | Byte stuffing costs a pass over the payload and 0.4% |

Only the second was built. The receiver delivers a frame when its last missing byte arrives. The sending side drops what has waited 400 ms for a path, or 60 ms within a second of a drop, and stops resending after 750 ms.
One limit would either cut a burst that the link can carry or keep a standing queue. Only whole reads are dropped, because with a cut at any offset an overloaded flow would send the first half of every datagram.

Virtual time, 1,200-byte datagrams in both directions, four seeds:

| Case | Result |
|---|---|
| 6 Mbit/s into a 2 Mbit/s link, 24 ms one way | 85 to 88% of the link's rate arrives; p90 delay 137 to 162 ms |
| Outages of 5 and 12 s | No reset; the oldest datagram was 647 ms old |
| 2 Mbit/s, 1% loss, 44 ms one way | All arrive; p96 delay 45, 48, 86 and 137 ms |

The last two values, and a slow uplink for up to 10 s after half of the outages, came from the rate estimate of the user's link as it then was, which stayed close to a constant sending rate.
