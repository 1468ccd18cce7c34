# Logs and the admin port

## Logs

A full standard error pipe stopped a sender's event loop, and a closed one killed a gateway.

| Option | Result |
|---|---|
| `O_NONBLOCK` on standard error | Not built. It changes the terminal for other processes, and does nothing for a file on a slow disk |
| A queue of bytes behind the handler | Not built. The logger that an application passes to the Go API could still block |
| A queue of records in front of any handler | Chosen. Its goroutine exists only while records wait, so libraries need no extra `Close` |

## Stalled clients

64 clients that stopped in a request body blocked `/healthz` for ever. Timeouts alone would still block it for their length, again and again, so a new connection closes the least recently used one.

## Host names

Accepting only IP addresses stops DNS rebinding, but also Prometheus targets such as `gateway-1`. Names that nobody can register pass, and `--admin-host` adds others.
