# TCP fallback

**Problem.** A sender whose network drops UDP attaches no relay.

**Choice.** Wrappers around the hosts of the sender and the relay, on the existing event loop. The state machines are unchanged, and a change of
protocol is an ordinary change of address. The alternatives below were rejected by reasoning and were not built.

| Option | Reason for rejection |
|---|---|
| Keep sending each datagram over both protocols | An attachment has one address, so it would move back and forth |
| Count 1.5 s from the first unanswered datagram | The last acknowledgment before an idle period is never answered, so the next flow would dial. Each interval between transmissions counts at most 0.5 s |
| Close all connections when any relay answers over UDP | Every path would fail at once |
| Give the relay a TCP peer's plain ip:port | TCP and UDP ports are independent, so a host behind the same NAT could get a UDP user's datagrams. TCP peers carry an address zone |

**Measured** on loopback, 32 relays of 2 Mbit/s, 3 runs (`lirra-bench 'tcp-fallback-*' 'bulk-*'`, commit a3ee6a7):

| | TCP | UDP |
|---|---|---|
| Download, Mbit/s | 23.9 (18.9 to 25.3) | 25.3 (25.1 to 25.5) |
| Upload, Mbit/s | 24.2 (22.8 to 25.1) | 25.4 (25.4 to 25.4) |

A new sender connects in 1.25 s. In one run, an nftables rule dropped the sender's UDP during a download: the first TCP connection followed
1.9 s later, and the download was intact.

## TCP outlasted its cause

At `ccf35ff` one audit had seven refused opens, 6 s after a link outage of 7 s. We first blamed the backoff of probes, whose cap is also 6 s. That was wrong:
`TestAllPathsRecoverAfterBufferedOutage` passed 360 runs without a change.

The sender's log showed that it had used TCP since an address change 31 s earlier. A dial had won the race against the UDP challenge, and nothing moved an attachment back.
TCP retransmits about 6.3 and 13 s after a loss, so the paths returned 6 s after the link. A user without UDP had that delay after every outage.

| Change | Effect |
|---|---|
| Until a relay is attached over TCP, signals use both protocols and other datagrams only UDP | TCP no longer wins against working UDP |
| Each connection's relay is probed over UDP | Attachments return. One probe timer for all connections was built first, but a relay that answers only over TCP could draw 10 probes/s from it |
| A connection ends 3 s after an unanswered request | A dial replaces the retransmission timeout. `TCP_USER_TIMEOUT` would do the same only on Linux |

The new audit phase `fallback-outage`, three simultaneous runs per version, with all changes together:

| | Before | After |
|---|---|---|
| Violations of `recovery` | 254, 287, 180 | 0 |
| Of `stall` (idle flows, up to 26 s) | 13, 12, 4 | 0 |
| Of `availability` | 0, 33, 0 | 0 |
| Median small download, 2 to 5 s after an outage without UDP | 1.5 to 9 s | 0.03 to 0.13 s |

## A stale connection

With the 3 s timeout, an address change on TCP stalled flows for 4 to 5.5 s: the timeout, a retry delay, and then the wait for the sender's next request.
A shorter timeout would close working connections behind a long queue.

| Change | Effect |
|---|---|
| After 1 s without an answer, a new dial races the old connection. It crosses the same queue, so it wins only against a dead or backed-off connection | Stalls of 1.7 to 2.9 s in six address changes; 5.3 s once in another run, before the window renewed all attachments |
| A failed dial is repeated with the last request, for 10 s | No violation of `recovery` in two runs of that phase without UDP; 31 and 13 in two longer runs before |
| The first UDP answer ends every connection's probe backoff | An address change 2 s after UDP returned had evicted 6 of one sender's 9 relays; none in the next two runs |
| A request counts up to 0.75 s toward the activation, before it is sent | A rescue's requests, 0.7 s apart, activate TCP after 1.4 s instead of 2.8 s (computed) |

The first three were measured together.
