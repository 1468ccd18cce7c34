# TCP fallback

**Problem.** A sender whose network drops UDP attaches no relay.

**Choice.** Wrappers around the hosts of the sender and the relay, on the existing event loop. The state machines are unchanged, and a change of
protocol is an ordinary change of address. The alternatives below were rejected by reasoning and were not built.

| Option | Reason for rejection |
|---|---|
| Keep sending each datagram over both protocols | An attachment has one address, so it would move back and forth |
| Count 1.5 s from the first unanswered datagram | The last acknowledgment before an idle period is never answered, so the next flow would dial. Each interval between transmissions counts at most 0.5 s |
| Close all connections when UDP answers again | Every path would fail at once |
| Give the relay a TCP peer's plain ip:port | TCP and UDP ports are independent, so a host behind the same NAT could get a UDP user's datagrams. TCP peers carry an address zone |

**Measured** on loopback, 32 relays of 2 Mbit/s, 3 runs (`lirra-bench 'tcp-fallback-*' 'bulk-*'`, commit a3ee6a7):

| | TCP | UDP |
|---|---|---|
| Download, Mbit/s | 23.9 (18.9 to 25.3) | 25.3 (25.1 to 25.5) |
| Upload, Mbit/s | 24.2 (22.8 to 25.1) | 25.4 (25.4 to 25.4) |

A new sender connects in 1.25 s. In one run, an nftables rule dropped the sender's UDP during a download: the first TCP connection followed
1.9 s later, and the download was intact.
