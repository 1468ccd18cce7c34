# What we took from production relay clients

Input: research notes on URnetwork, Tor, Snowflake, Psiphon, MPTCP and multipath QUIC. We did not run those systems for this entry.

| Source | Adopted | Rejected, and why |
|---|---|---|
| URnetwork | Failure timers run only while data is unconfirmed. No relay is blamed during an outage. Idle windows are not refilled. Lookups come from a precomputed sampler | Ending TCP at the relay: its death resets flows, and its acknowledgments cannot be checked. Hours of probation: our relays live minutes. Racing for the first reply: a liar replies first |
| Tor | Acknowledgments that cannot be forged. A window that grows only when full | Queue thresholds of 64 KB, which is 255 ms on a 2 Mbit/s relay. Scanners, which take days |
| Snowflake | A session that outlives its relays. Public relays are reserved for clients that need them | One sequence space and one RTT for all relays. A 20 s staleness timeout |
| Psiphon | Quality is reported by the far end. A relay forwards only to a signed next hop | A boolean quality score, which a relay keeps by serving one tunnel in ten |
| MPTCP, BLEST, ECF | Reinjection on another path. Waiting for a fast path rather than using a slow one | Reinjecting only after retransmission timeouts (gaps above 1 s). A connect that depends on the first path |
| Multipath QUIC | Packet numbers per path, the path in the nonce, acknowledgments on any path, skipped numbers | A reordering threshold of three packets: a path carries only 2 to 4 packets of a short response, so we treat the first gap as loss |
| Prequal, C3 | Nothing | Best-of-N on reported load, which favors liars and herds |

We wrote our own transport instead of extending a QUIC library because the pacer must be shared between sessions, and because the
peer measurements put quic-go at 88 KiB per idle connection against a target of 16.
