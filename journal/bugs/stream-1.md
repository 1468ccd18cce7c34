# A peer's normal close cut its own stream short

IDs: stream-1 = history-1 (downloads), stream-2 = history-2 (uploads). The stream and history testers found them independently.

**Symptom.** A peer wrote 500,000 bytes and closed. A reader at 4 kB/s got 304,000 to 419,000 of them and a reset. An upload's loss was reported nowhere.

**Cause.** Linux forgets a closed socket 60 s after its FIN, and answers our next keepalive probe with a reset. One byte in the other direction draws that reset at once.
The flow treated every socket error as an abort, and discarded a direction that was complete.

**Fix.** A socket's error wraps `machine.ErrFailedAfterEOF` if the FIN preceded it. Linux tells that by an earlier `EPOLLRDHUP`, or by `EPIPE` instead of `ECONNRESET`.
Such a flow is orphaned (`transport/flow_orphan.go`): it delivers its bytes and EOF, discards what arrives, and is reset afterwards. Keepalives stay on, so dead peers are still noticed.
The portable loop keeps copying up to the FIN after a failed write, and probes a loopback peer only once it has read that FIN. The wire format is unchanged.

**Rejected designs.**

- Stopping keepalives at the FIN leaves the reset that a byte draws, and never ends the flow of a closed application whose origin hangs.
- Without discarding, an echoing reader blocks in its write and never reads the rest.
- Always waiting for the EOF's delivery deadlocks with the sender, which withholds EOF from a half-closed application that has lost bytes.
  After a loss the gateway resets once the sender has confirmed every byte, and the sender writes them first. The first version did so [too late](ending-1.md).

**Tests.** `closed_peer_test.go` in `systemtest`, whose sockets now vanish 60 s after their close; `closed_peer_*_test.go` in `netio`; the audit's phase `closed-writer`, which has 4 violations at `eb34efd` and none now.
With real processes, 400,000 bytes reached a reader that waited 25 s, in both directions, through SOCKS5, CONNECT, plain HTTP, `--forward` and `lirra connect` on both loops, and through `--tun`; so did 500,000 through the Go API.

**Cost.** A reset after a FIN arrives a round trip later, or when a slow reader has finished. Until then the relays carry up to 32 MiB that are discarded.
Bytes still in the closed peer's own kernel are lost if the far end writes, as on a direct connection; that loss is [reported](stream-3.md). macOS and Windows were only compiled.
