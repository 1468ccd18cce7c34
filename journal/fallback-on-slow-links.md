# The TCP fallback on slow links and small MTUs

Figures are single runs of real processes behind emulated links, on a machine with a load average of 70 to 160.

## TCP delivers what a router would drop

With UDP blocked, one upload on an uplink of 256 kbit/s and a round trip of 300 ms was reset after 10 s. `ss` showed why on a similar link: ten connections held 500 kB, which is 16 s of the link.
A session starts at 3 Mbit/s and learns of a slower link from loss and delay. Over UDP the excess of that first flight is dropped. Over TCP it waits in the kernel, in front of every acknowledgment and progress round.

| Option | Result |
|---|---|
| A smaller `TCP_NOTSENT_LOWAT` | Not built. The connections' congestion windows alone held 170 kB |
| Drop by the age of the oldest unacknowledged byte | Not built. The whole flight leaves before the first byte is late |
| Limit the unacknowledged bytes to six datagrams plus 2 s of the measured delivery | Kept |

| Link (down/up Mbit/s, round trip) and load | Before | After | Plain TCP |
|---|---|---|---|
| 2/0.256, 300 ms; one upload | Reset | 0.20 Mbit/s | 0.24 |
| 0.5/0.256, 800 ms; download, upload and requests | Both reset | 0.19 and 0.11 Mbit/s | 0.26 and 0.20 |
| 4/1, 1.2 s; the same | Slowest request 11.7 s | 4.8 s | 7.3 s |
| 3/1, 60 ms, 1% loss; the same | Slowest request 3.8 s | 1.6 s | 1.4 s |
| 30/10, 80 ms; one download | 25.6 Mbit/s | 24.5 | 28.1 |
| 30/10, 80 ms; requests of 200 kB | Slowest 0.5 s | 0.6 s | 0.4 s |

Windows reports no unacknowledged bytes, so its uploads have only the limit of 32 KiB.

## A small MTU also drops TCP segments

The first tests of small MTUs filtered only UDP. Behind a link that drops every packet above 1,280 bytes and sends no ICMP, a sender in a cell of 24 relays never connected: the lookup's response needed a full segment.
With 10 relays the response fitted into a small one, which hid the fault. At an MTU of 1,100 the fallback attached, and then carried no data.

Listeners of directories and relays now announce and use segments of 960 bytes, which covers both directions and senders on every system. Both cases work, at 2.3 of 3 Mbit/s for the second.
Headers take 5.2% instead of 3.5%. Segments of 536 bytes would cover every IPv4 path, but cost 9%, and halve the first flight of a lookup's response again.

## A long round trip looked like a policer

With 300 flows that echo 100 bytes every 3 s, adding 2.5 s to the round trip of a lossless link reset 5 to 211 flows in 12 of 14 runs. `327d0ea` reset none in three.
We first suspected the rate control, which does fall to a twentieth there. The cause was a trial of TCP. Each receipt was compared with the count at the newest request,
so overlapping requests showed false loss, and moving all attachments interrupts them for round trips.

With trials disabled, three runs reset nothing. A receipt now matches the closest pending request, and five runs reset nothing. Real loss above 10% at such a round trip can still start a trial.
