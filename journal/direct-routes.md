# Direct routes

Banks and domestic sites refuse foreign addresses, so users want chosen sites to bypass Lirra. Anything else that bypasses it shows the local network what the user visits.

## Where a direct flow branches off

| Option | Decision |
|---|---|
| In each front end: SOCKS, HTTP, forwards, TUN, the Go API | Rejected: five copies of the endings |
| Kernel routes and nftables sets | Rejected: only for `--tun`, and a set would outlive a crashed sender |
| A gateway inside the sender | Rejected: it would encrypt and pace each byte, and one role would import another |
| Behind the client's one function that opens flows | Chosen. The front ends' tests run a second time with a direct route |

The first version reported no lost upload, as a plain connection would not. Two of the repeated tests failed on that, so a direct flow now follows the same rule as others, with its exception for a final TLS alert.

## Names under `--tun`

A connection on the device shows only an address. Routes to regions remember the addresses in a name's DNS answers, and so also catch other sites at those addresses.
For a direct route that is a leak: every site of a shared CDN would leave directly, and a hostile local name server could answer with the address of any site that it wants to see.
A direct name therefore gets a synthetic address, and the real one has no route.

240.0.0.0/8 was chosen over 198.18.0.0/15, which other proxies and our tests use, and over 100.64.0.0/10, which providers use. Only IPv4 is synthesized; the sender's own connection may use either family.

## Limits

- A direct flow takes two descriptors, and the proxy's limit counts one.
- A restart forgets the synthetic addresses. An application that has cached one gets "host unreachable" until it asks again.
