# Faults where features meet

Each feature passed its own tests. Reading the combined code, and running about 110 combinations of link faults on real processes, found these.

| Features | Fault | Fix |
|---|---|---|
| Expiring datagrams, copies of a first packet | The read after a transmission expired the datagram, and its copy panicked at either end | No copy of released bytes |
| Expiring datagrams, delivery polling | A gateway's poll skipped UDP flows, so old datagrams stayed until the next one | Both ends process them |
| Early data, fast open, half-close | The open carried a final offset of 0: a clean EOF without the request, then a protocol violation | Early data enters the buffer before the frame is encoded |
| Open credits, outages | Lost opens used credits that the gateway never counted. After 16, fast open stayed off | Grants start from the sender's count |
| Watermark, pauses | A FIN or reset after a pause was dated to the present, so a lost one allowed a stall of 12.3 s | Ends are dated like bytes |
| Watermark, progress rounds | A round could deliver a tail without moving the send offset, and the next message was not announced | The test for a new message includes those bytes |
| Traversal, attested endpoints | A relay could list a user's attested address as its own | Relays may claim only IPv6 attestations |

`FuzzSessionOperations` now combines these flow features. It found the panic only at its 646th random program, and the early data fault only once it modelled bytes that a proxy has already read.
Both were first found by reading.

## The received offset in flow states is gone

A receiver that saw only duplicates reported its contiguous prefix in the flow's state. Progress reports answer the same question 1.2 s later.

| Simulated at scale 0.1, three seeds | With the offset | Without |
|---|---|---|
| `peak.toml`, probe p99 (s) | 0.78, 0.82, 0.98 | 0.83, 0.81, 0.95 |
| `upload-overload.toml`, goodput (Mbit/s); both miss its criteria | 86.9, 84.0, 82.6 | 87.4, 84.8, 82.3 |
| `gateway-starved.toml`, broken flows | 3,226, 3,270, 3,480 | 3,384, 3,218, 3,488 |
| The same, longest stall (s) | 9.4, 9.7, 9.4 | 12.3, 10.5, 9.4 |

We first took the last row for a reason to keep the field. But no bound depends on it, and a trace showed the misdated reset above, which the changed timing had only exposed.
With that fixed, six runs without the field stalled for at most 9.55 s.

## Left open

- A twentyfold rate drop behind a queue that keeps its size in bytes can give a round trip of 6 s or more. It reset 21 to 30 of 30 downloads until the rate control stopped adding to such a queue. At `f7cc6b1`, 4 of 12 runs on different links or loads still reset flows. All four had both directions loaded and queues of at least 4 s after the drop. With a queue of 30 s, every transfer was reset.
- Idle flows do not survive a 20 s pause of the sender at a round trip of 900 ms when all NAT mappings expire after 15 s, because reconnecting takes over 7 s. The same holds at `327d0ea`.
- A packet that is overtaken on its path counts as lost. With 25% of packets delayed by 100 ms on the relays' links, a download gets 0.5 of 3 Mbit/s, against 0.3 at `327d0ea`.
