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
- Under `--tun`, a direct name does not resolve if no file lists the server behind a local cache. The gateway's resolver could answer then; that is not built.

## An independent check

| Test | Result |
|---|---|
| 150 resets by the origin, 150 by the application, SIGKILL and SIGTERM | The other side always got a reset |
| Three downloads of 500 MiB over loopback, with everything on two busy cores | 4.2 to 5.6 Gbit/s through SOCKS5, and 8.6 to 16.1 for a plain connection |
| A connection with one echo, three medians of 100 | 1.3 to 1.5 ms, and 0.4 to 0.7 ms |
| 20,000 ranges in a configuration file | The start took 6.5 s, because the flag's text was concatenated for each |
| A cache whose first server is down, or that listens on the machine's LAN address | No direct name resolved. The sender now asks all listed servers at once |
