# Directory requests on slow links

## Problem

A request had 3 s for TCP, TLS and the response, which take three round trips. From a round trip of 1 s no sender started. The same 3 s were also the time to pass a
dead replica, so raising the limit would have slowed every failover.

## Options

| Option | Result |
|---|---|
| A timeout from the last request's duration | Not built. The first request has no estimate, and a queue that fills adds 2 s at once |
| Hedge whole requests after 1 s | Not built. At a round trip of 3 s all three replicas would answer, with about 7 kB each: 2.6 s of a 64 kbit/s link (computed) |
| Hedge handshakes after 1 s; the first to finish cancels the others | Chosen. It needs no state, and a slow link carries one response |

A request now fails only after 20 s without progress. A writer cannot see progress behind its socket buffer, so a write also gets its transfer time at 16 kbit/s.

Two effects of the long limit needed their own rules:

- An attempt that began during an outage waits in TCP's backoff. The client therefore dials again every 3 s, beside the old attempts.
- A gateway's push on an open connection would wait 52 s for a table of 64 kB after a partition. A repeated call is abandoned after 3 s plus four times the previous
  call's duration, and the next one has no such limit.

## Results

Real processes behind emulated links, on a busy machine, one run each:

| User's link | Result |
|---|---|
| 1.2 s round trip | 10 of 10 requests, p99 2.47 s; TCP 2.41 s |
| Start behind a full 2 s queue | 10 of 10 requests, p99 4.06 s; TCP 4.04 s |
| 0.3 s round trip, 64 kbit/s, one of three replicas paused | First start ready in 4.1 s |
| 3 s round trip, 64 kbit/s, one of three replicas paused | The manifest arrives after 10 s; first start ready in 31 s; 6 of 6 requests |
