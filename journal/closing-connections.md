# Closing connections and sessions

## The Go API lost written bytes

`Write`, `Close` and `Dialer.Close` returned nil, and nothing arrived. `Shutdown` now waits for every written byte and EOF, and `Close` is `Shutdown` with 3 s, because most
callers defer it and ignore its error.

| Attempt | Result |
|---|---|
| Report every closed connection that ends with unconfirmed bytes | An error after plain HTTPS requests in 3 of 3 runs: a closing TLS alert met the other side's close |
| After `Close`, discard input until the written bytes are delivered, with an atomic flag | 1 of 5 runs lost 300 kB: input arrived between the flag and the close |
| The same, with the close on the event loop | Chosen. No loss in 10 runs |

One report remains that a direct connection would not make. If the origin closes first and its reset overtakes its FIN, the client's TLS alert is undelivered, and `Shutdown` says so.
Hiding it would also hide a real loss.

## One session ended another's flows

A seventeenth session ended the oldest, and each `lirra connect` left one behind, because SIGHUP killed it.

| Change | Gain by itself |
|---|---|
| 16 sessions may have flows, and only sessions without flows are evicted | No flow is reset. The seventeenth gets "user limit reached" |
| SIGHUP closes the session | 0 sessions remain after 40 ssh runs |
| `connect` uses a running sender | No lookup or handshake: 27 ms per 50 kB request, with the process start |
| A directory's retry delay for one user is 2 s | With 5 s and jitter it exceeded an open's 9 s, and 1 of 50 runs failed. Now 0 of 40 |

`connect` does not use the sender's proxy port: there it could not learn that its input was delivered after the origin's EOF, and it would need the password. A Unix socket
with explicit endings does both. Reusing a 256 KiB buffer cut 500 MB from 3.1 to 1.8 s (one run each, loaded machine).
