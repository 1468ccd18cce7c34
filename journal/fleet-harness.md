# Fleet harness

The harness must run 2,000 relays and 7,500 users at 1.5 Gbit/s on 32 cores, beside the gateways, with a p99 lag under 50 ms and
20,000 descriptors per process. All figures are from a shared 32-core AMD EPYC virtual machine.

## Decisions

The rejected options were not built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Where links are emulated | Around each state machine, on its event loop | A forwarding process doubles the system calls. netem needs root and cannot run in virtual time |
| Unit of parallelism | One loop per process | Several loops would share a descriptor limit and a garbage collector |
| Queue | A packet's times are computed on entry and again on a rate change: one timer event per crossing | Fixed times would let a collapse or pause spare the packets already queued |
| How a hostile relay identifies a user | A label in the padding of the Attach signal | Addresses change, and on several machines all users of a machine share one |
| Where origins run | In the user's worker, so that one clock sees both ends of a flow | Beside the gateway, which saves one of three network crossings but splits the stall and overcount checks between machines |
| Partition of a gateway | TCP forwarders, named in that gateway's own manifest | A packet filter needs root |

## Polling interval

The median delay error of one crossing was 0.54 to 0.82 ms with a 500 µs interval (idle machine) and 0.35 to 0.39 ms with 250 µs (busy machine), five runs each.
A round trip has six crossings, so the workers use 250 µs. The CPU cost of that choice was not measured.

## Profile

At scale 1 the eight workers used 4.7 cores. System calls were 47% of the samples, and UDP sends alone 31%. The largest item in the
emulator itself was `popDue`, at 4.8% with its callees. Scale 2 was valid with 9.9 worker cores, so nothing was optimized.

## Wrong guess: descriptors

The estimate was 40 sockets per user behind a symmetric NAT, and a healthy worker holds under 5,000 descriptors. The first run at scale 2
started on a busy machine and never connected properly: senders made 3.8 million attach attempts, goodput stayed under 41 Mbit/s for 110 s,
and the workers reached 20,000 descriptors, because each attempt to a new relay opens a mapping for 20 to 120 s. The run reported the harness's
limit instead of the system's failure. Beyond 12,000 sockets, a NAT now replaces its least recently used mapping. The storm did not recur in
two later runs, and its trigger was not isolated.

The same storm occurred with 3,750 users on one address, where the limit was its 28,000 ephemeral ports. Workers that share an address now divide
80% of that range. A 20 s repeat had no failed request and evicted 3,637 user mappings, so that many users per address is marginal.
