# Origin connections

## A connect call that blocked the loop

When one origin has used all source ports, Linux searches the whole range for 17 ms per `connect`. At 800 flows/s that stopped the event loop, and another user lost 8 of 10 flows.

| Option | Decision |
|---|---|
| `IP_LOCAL_PORT_RANGE` limits each of three attempts to 128 ports at a random position | Adopted. The other user completed 10 of 10 long and 1,286 short flows, with a longest stall of 0.05 s. A second run agreed. Another, beside ten other test networks on an overloaded machine, failed, and its output was not kept |
| Every connect on a goroutine | Used only before Linux 6.3, with one queue per destination. The searches would still take a core |
| Bind to a port of our choice | Rejected without a measurement: the kernel's automatic choice skips bound ports, so other programs on the host would run out |

## Names

`net.Resolver` applied the search domain, so a wildcard there answered for every nonexistent name. It also hides TTLs, rejects labels that browsers load (`a-.example.test`), and waits for an unanswered AAAA query.
A trailing dot fixes only the first. The gateway therefore has a stub resolver on `dnsmessage`, and keeps `net.Resolver` for the hosts file and for Windows.

- The two families resolve and are cached separately, and connection attempts start with the first answer. IPv4 goes first, because preferring IPv6 would add 50 ms to every flow while AAAA queries are dropped.
- One limit of 1,024 lookups let one user block all others for 8 s. Each user now has 128 per family, and a queue.
- A UDP association keeps a name's address while it uses the name. It used to resolve again every 30 s and per port, which moved a running exchange to another server.

## Dead connections

Keepalive probes start after 15 s and end a connection after 60 s. They are not sent while bytes are unacknowledged. `TCP_USER_TIMEOUT` covers that case, but it also ends the connection of a live origin that does not read,
so the gateway's poll for delivered bytes checks `TCP_INFO` instead. With all packets to an origin dropped, an idle flow and one with a pending byte were both reset after 61 s.

## Source addresses

Rendezvous hashing gives each user one address per family. A user whose address has no free port for an origin is refused rather than moved, because sites tie logins to the address.
