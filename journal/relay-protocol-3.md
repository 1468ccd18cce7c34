# Relay protocol 3: one design for the attach, the masking and the header

**Status: designed, not built.** Figures marked *study* were measured on prototypes of `de06272`. The others are arithmetic.

## Problem

Three needs change the datagrams between a sender and a relay. Met one by one, each would make every volunteer upgrade.

| Need | Evidence |
|---|---|
| A new path should carry data after one round trip | Introduction, challenge, attach and validation are sequential: a window grows in 0.67 s, or six round trips (study). Without the extra ones, flows survive a new address at a round trip of 3 s instead of 2 (study) |
| A filter should have nothing to match | Two firewall rules, of one and three bytes, block all traffic. Any stranger gets a relay's answer |
| Headers should be smaller | 18 fewer bytes per datagram gain 2.6 points of the capacity in overload (study, emulated) |

## Decision

The hop between sender and relay has two forms. Both use keys that HKDF derives from the relay's public key, which only a lookup or an offer reveals.
The hop between relay and gateway stays as it is, so a gateway does no further work.

| Form | Layout | Used for |
|---|---|---|
| **Forwarded** | Today's datagram, with its 12-byte header XORed with one cipher block over the 16 bytes after the header, then 0 to 30 random bytes | Everything on a verified attachment |
| **Contact** | Random nonce (12), then under an AEAD: kind, time, token, gateway ID, cookie, an optional inner datagram, padding | Every signal, and every datagram of an attachment that is not verified yet |

A relay unmasks the header first. If that names an attachment of the source address, the datagram is forwarded. Otherwise the relay tries to open it as a contact, and stays silent if that fails.
With at most four attachments per address and 15 forwarded types, under one contact in 250,000 is mistaken for a forwarded datagram, which costs a retransmission.

### Attach, move and probe in one datagram

```
sender                        relay                         gateway
  Contact{token, poll}   ->   provisional attachment   ->   poll
                         <-   Contact{cookie, ID, reply} <- reply
  Contact{cookie, data}  ->   verified                 ->   data
  Forwarded              <->                           <->
```

- The inner datagram is the control loop's poll, or a handshake request. The contact is thus one item of the sender's credit, and its reply validates the path end to end.
- The relay chooses the attachment ID and writes it into the inner route. **The ID therefore leaves the packet's associated data.** A relay that alters it harms only its own path, because the relay ID and the path ID stay in the nonce.
- Until the cookie returns, the attachment lasts 2 s plus a round trip and the relay sends at most three times the bytes that it has received, as in RFC 9000, section 8.1. Provisional attachments have their own small table, so they displace no verified one.
- A contact with a known token from a new address moves the attachment in the same way. The old address keeps the traffic until the cookie returns, so a copied contact steals nothing.
- A relay behind a NAT still needs its introduction. Its hole punch already carries a cookie, so the sender's first contact is verified: two round trips in total.
- A contact without an inner datagram asks the relay itself. It replaces the receipt request and the address request, and is the test of the user's own link.

### Silence toward strangers

A censor can replay a captured contact from its own address, and a gateway answers a replayed handshake. So a relay takes a contact only if its time is within an hour of the relay's own and its nonce is new.
Two Bloom filters hold the nonces of two hours: about 150 kB at ten contacts per second. Both ends take the time from the operator's nodes when they can. A sender with a wrong clock and only stored relays fails here, and falls back to the carriers of a first contact.

### Lengths

Acknowledgments and polls have a few fixed lengths. A forwarded datagram under 256 bytes gets padding on this hop only. The high four bits of the masked type byte count it in units of two bytes, and the relay strips it.
A mean of 15 bytes on the third of the datagrams that are small is about 0.7% of the hop's bytes, within the 1% that masking may cost. The mask's sample follows the header, not the tag, so that it is found before the padding is known.
Full datagrams stay at 1,200 bytes, because segmentation offload needs equal sizes.

### The header stays at 12 bytes

The 18 bytes of the study cannot be had safely. A full datagram has 40 bytes of overhead:

| Field | Bytes | Could save | Why not, or at what price |
|---|---|---|---|
| Type | 1 | 0 | It now also counts the padding |
| Attachment | 2 | 0 | Up to 4,096 per relay |
| Session | 4 | 0 | The gateway's kernel steers by it. The relay could insert it, but would then move every payload, and only one of its two hops would gain |
| Path | 2 | 2 | The gateway would have to find the path by relay and attachment, which the relay controls |
| Packet number | 3 | 1 | 2^15 packets in flight per path suffice |
| Tag | 16 | 4 | A 96-bit tag lowers the forgery limits, and Go's ChaCha20-Poly1305 has none |
| Frame type and flow | 5 | 0 | A variable length would break the fixed symbol size of repair blocks |
| Offset | 7 | 2 | Four bytes are unsafe: a relay that holds a packet for 15 s while the flow advances 4 GB would put its bytes at the wrong offset |

The five safe bytes would gain about 0.7 points by linear scaling, which is inside the study's range between seeds (2.0 to 3.1 for 18 bytes). The offset's two bytes are inside the session, and need no new relays.
Port mapping at senders gained 4.5 points in the same study, so it comes first.

### Old nodes

A silent relay cannot tell an old sender anything, and the gateway's refusal no longer reaches it. The message must come from the directory, whose lookup already carries the sender's protocol version.
An old relay learns of the mismatch from the gateway's answer to its Hello, as today.

Resumed flows need only an epoch in the handshake response and one frame. Both are inside the session, so they change nothing here.

## Order of building

1. The codec, fuzzed, with the relay and the window speaking today's signals inside contacts. This is the masking, and raises the relay protocol.
2. The inner datagram and provisional attachments. Delete Challenge, Attached, the renewals and the validation probe.
3. Signals on the sender's credit, which the short attach must precede: limited signals with today's attach lost flows in failovers (study).

The OpenWrt relay has little room under its size limit. It already links AES, ChaCha20-Poly1305 and HKDF; without AES instructions a mask costs 225 ns per datagram (study).
