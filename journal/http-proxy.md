# Plain HTTP through the proxy

## Problem

The proxy was `http.Server`, `httputil.ReverseProxy` and one `http.Transport`. The pool gave one client's NTLM login to the next, the transport repeated a POST, and the
parsers changed or refused messages that work directly: `/a%2Fb|c`, `/100%`, `Expect: 100-continue` answered by 401.

## Options

| Option | Result |
|---|---|
| One transport per client connection | Not built. It fixes the login only: repeats and normalization are inside `net/http` |
| Rewrite the first request, force `Connection: close`, then tunnel | Not built. NTLM needs a persistent connection, and every request would cost an open |
| Copy responses blindly, and parse a copy only to find their ends | Designed first, and dropped. An origin's excess bytes would become the response to the client's next request, which may be for another origin |
| Find message boundaries, and copy the original bytes within them | Chosen |

A response gets `Connection: close` if its length is ambiguous, and in the case of bug-proxy-5.md. A body that the origin cuts short with a clean EOF now ends the same way
for the client, which has the framing and detects it. Before, it was a reset.

## Measurements

On a heavily loaded machine, 500 MB moved at 2.1 to 2.7 Gbit/s in two runs, against 2.4 to 4.2 through SOCKS5. With a fixed 64 KiB receive buffer, a 4 MB upload at 2 Mbit/s
arrives 6.5 s after the last write (limit 7.5).

## Success before resources

The reply preceded the `dup` that moves a socket to the event loop, so 30 of 80 flows with 64 descriptors got success and then a reset. The loop now takes the socket before the
open and writes the reply itself, and connections beyond the descriptor budget wait: 80 of 80 complete.

## Normal endings

Eight Chromium page loads over HTTPS: 128 flows, 52 reset by an endpoint, none counted as broken. Before, every reset was.

## Odd messages, directly and through the proxy

28 odd responses went to curl, GNU wget, BusyBox wget and Python's urllib both ways. A chunk size followed by text without a space (`4z`) worked only directly, and is now accepted.
The size `0x4` is still an error: curl rejects it, and clients that disagree on a body's end could take its rest for another origin's response. Requests with an empty or invalid `Content-Length` get 400 for the same reason.
