# EOF preceded an upload's delivery if the FIN was behind a full buffer

ID: known-3.

**Symptom.** An application wrote a large upload and half-closed. The origin closed too, but the application read EOF although bytes were undelivered.

**Cause.** The sender withheld EOF only from an application whose FIN it had seen, and that FIN was still in the application's kernel.

**First fix.** The Linux loop asks `sock_diag` whether the peer's socket is in `FIN_WAIT1`. That covered the proxy and `--forward` on the sender's own host.

**Second fix** (`flows/fin.go`).

| Application | Rule |
|---|---|
| On the sender's Linux host, now also behind `--tun` | The query uses the addresses before the translation. It is exact, so a writer that has not half-closed gets its EOF at once |
| `lirra connect` whose input's producer has closed | The hangup shows it, and EOF waits for the delivery |
| Any other: another host, a container, another system, `lirra connect` | While an upload is backlogged, EOF waits for up to 8 s |

The last rule rests on what an origin's FIN during an upload usually is: a close. The next byte then draws a reset within a round trip, which now arrives instead of EOF.

**Limit.** An origin that half-closes, stays open and takes over 8 s for the rest still gives such an application an early EOF. Until its FIN arrives, the application's segments equal
those of one that has not half-closed, and promise 3 owes that one its EOF within 10 s. Also, no proxy can help an application that half-closes only after the origin's FIN has reached it.

**A regression, undone.** That rule first covered the Go API and plain HTTP too. `curl -T` then got a 413 without a length after 9 s instead of 1 s, or a reset. The Go API's half-close is never hidden,
and an HTTP client takes the outcome from the response, so both get their EOF at once again.

**Rejected.** Reading ahead to the FIN needs memory for the application's whole send buffer, whose size is unknown. With 8 MiB, every upload to an origin that half-closes first, like `nc -N -l`,
would also see no progress for a minute at 1 Mbit/s. Releasing EOF once the origin has acknowledged a further byte would be quicker, but covers fewer uploads.

**Cost.** Under the last rule, a writer that keeps uploading to a half-closed origin gets EOF up to 8 s later.

**Tests.** `TestEOFIsWithheldOnlyIfAFINWaitsBehindTheUpload`, `TestSocketSeesAFINBehindAFullBuffer`, `TestTUNWithholdsEOFBehindABlockedUpload`, `TestClosedProducerGetsNoEOFBeforeItsInputIsDelivered`,
`TestEOFIsWithheldFromARemoteClientWhoseFINIsBlocked`, `TestOriginsCloseDuringAnUploadIsAResetForARemoteClient`, `TestRemoteClientThatKeepsWritingGetsEOFWithinTheStallBound`.
