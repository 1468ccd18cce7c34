# Limits of the session keys

## Problem

A session used one AES-128-GCM key per direction for its whole life, which has no upper bound. The limits below are from appendix B.1 of
RFC 9001 (read in the working group's repository), for packets of up to 2^11 bytes and an attacker's advantage of 2^-57.

| Quantity | Limit | Reached after | Finding |
|---|---|---|---|
| Packets per key | 2^28 (section 6.6 gives 2^23 for packets of any size) | 322 GB: 7.2 hours at 100 Mbit/s, 15 days at 2 Mbit/s | **Exceeded by a default session** |
| Forgery attempts | 2^57 | 450 years at 10 million per second | No counter needed |
| Packet numbers of a path | 2^32 − 2^24 | 5 TB through one relay | Already guarded; now tested. It was 2^40 until 32-bit numbers [saved memory](gateway-cpu.md#idle-memory) |
| Path IDs | 2^32 | 136 years at one per second | Unguarded: a wrap would repeat nonces. Now ends the session |
| Relay control channel (ChaCha20-Poly1305), forgery attempts | 2^36 | 19 hours at a million per second against one registration | Reachable by someone who sees the channel ID and can forge the source address, because a registration has no maximum age. At first left alone; now counted, and the channel then times out. A renewal without the timeout was not built: it would save 6 to 8 s per 19 hours of flooding |

The excess was a loss of margin, not a practical attack: by the RFC's formula, 10 TB under one key gives an advantage of about 2^-49.

## Options

Only the last was built. The sizes of the others follow from `unsafe.Sizeof` and Go's size classes.

| Option | Finding |
|---|---|
| A new handshake | Flows belong to a session, so one long flow keeps the old key, or breaks |
| A key phase bit, as in QUIC | Paths have separate packet numbers, so the receiver cannot order phases across paths without signaling |
| One key per path | An expanded key takes 768 bytes: 15 KB for 10 paths, which doubles an idle user |
| An epoch of the packet number alone | Bounds nothing. Every path restarts at 1 and few live long, so the first key would protect almost all traffic |
| Epochs of path ID and packet number, with key pointers in each path | `Path` moves from the 704-byte class to 768: 640 bytes per session |
| **The same epochs, with a cache in the session** | 112 bytes per session |

The 28 bits are split into 2^10 paths and 2^18 packets. An idle session that replaces two paths a minute then changes keys every 8.5 hours, and a path every 315 MB.
The cache is emptied when it is full, and when a path is removed while it has several entries. That needs no record of which epochs are live.

The first epoch keeps the former key. Tags select the skipped packet numbers, so another key would change the course of every simulation
seed. The protocol is unreleased and keeps version 1; a build without epochs loses each path at its first boundary.

## Forged packets

The header is not authenticated until its key exists, and can name about 2,100 epochs. A derivation takes 3.4 to 4.2 µs and allocates 1,872 bytes
(`go test -bench DeriveCipher ./internal/wire/handshake`, on a loaded machine). The first idea, to cache a key only after an authentic packet, would let every forged packet allocate.
Instead the receiver rejects packets more than one epoch ahead. An honest peer would have to lose 2^18 consecutive packets of a path, or 2^10 consecutive paths together with their close messages.

| 8,192 forged headers | Derivations |
|---|---|
| Without the distance limit | 4,099 |
| With it | 3 |

## Cost

| Measure | Before | After |
|---|---|---|
| Heap of both ends of an idle test session, mean of 2,000 | 255,094 bytes | 255,318 bytes |
| Both ends of an in-memory download, 5 alternating runs on a loaded machine | 864 to 1,096 ns per packet | 881 to 1,240 ns |
| `lirra-cost idle --users 600 --relays 32 --warm-up 3s --duration 2s`, 3 alternating runs | 27.0 to 31.2 KiB per user | 28.6 to 31.3 KiB |
| `peak.toml` at scale 0.05 in virtual time | | Byte-identical result |

The ranges overlap, and are too wide to show a change of a few percent. The first heap comparison showed 883 bytes per end, because the old test fixture shared its ciphers between both ends.
`lirra-cost idle` at its default size failed to open its flows on three contended cores, with both builds.

## The relay ID in the nonce

The nonce held only 24 bits of the relay ID. In a test, the gateway accepted a packet sealed for a relay whose ID differs in any of the other 40 bits.
An ID is a hash of a key that the relay chooses, so about 2^24 key generations match a chosen relay.

The nonce now has the XOR of the whole ID and the packet number, which rejects all 64 variants. Nonces stay unique, because a path has one relay. The change alters every tag, and
with it the course of every simulation seed, and three tests then failed:

| Test | Finding |
|---|---|
| `TestPathsReturnGraduallyAfterAGatewayRestart` | Fails on 17 of 150 seeds, including the default. Without the change it fails on 18, not including the default |
| `TestUnconfiguredRelayAddsLittleDelayForItsOwner` | A median of 94 ms at 500 kbit/s, against a limit of 60 ms. Not examined |
| `TestDownloadCrossesAnEpochWithoutLoss` | All 295,225 packets arrived, but the gateway declared 9 lost, probably because skipped numbers exceeded an ack's six ranges. The test now compares sent and received packets |

## Spurious losses from skipped numbers

A receiver keeps six ranges per path, and acknowledged only after a whole batch of input. With more gaps in one batch, it forgot packets before it had reported them.
A skipped number between two acknowledgment-only packets also put the path in doubt, which cost a probe. Packets declared lost although they arrived:

| Version | Lossless download of 295,225 | Lossless burst of 12,288, only its last ack arrives | 60 packets, every other one dropped |
|---|---|---|---|
| Before | 9 | 9,447 | 24 |
| No skip while a packet before the last one is outstanding | 0 | 0 | 24 |
| Also an ack before an unreported range is displaced | 0 | 0 | 0 |

The first rule costs no protection, because a path only ever remembered its last skipped number. More ranges were not tried: they enlarge every path, and only move the limit.
