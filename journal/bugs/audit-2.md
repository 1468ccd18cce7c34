# audit-2: a gateway that receives nothing stalls flows for over 10 s (fixed)

**Found by** `lirra-audit`, in the fault `drop-inbound` of the phase `gateway`: up to 17 s in four of six whole runs of `7393d69`.

**Cause.** The origins' bytes do not reach that gateway, so its watermarks do not cover them, but it still sends packets.
The sender cannot tell that from an outage of its own uplink, and ends the session only 4 s after the last packet. `bf4b6f8`, an attempt at [known-19](known-19.md), also let each new watermark extend the session.

| Build | Runs of the phase with a stall over 10 s | Longest (s) |
|---|---|---|
| `d06a76b` | 5 of 18 | 11.4 |
| `7393d69` | 3 of 4 | 15.9 |
| Watermark limited to the arrival of the last confirmation, dropped | 1 of 4 | 11.3 |
| The same with its send time, dropped | 4 of 8 | 11.6 |
| `bf4b6f8` reverted, **kept** | 8 of 12 | 11.5 |
| [ledger-6's fix](ledger-6.md) reverted too, dropped | 2 of 10 | 10.7 |

The two limits left 0.05 s of margin in most of the runs that passed. The machine's load differed between the rows.
ledger-6's fix probably makes the excess more frequent, because its watermarks are newer. It stays: without it, a pause of 5 s resets every idle flow of a slow link, which is worse than a reset that is up to 1.5 s late.

**Fix.** A gateway's watermark is never later than the last packet that its event loop received from any session. Unlike the dropped limits at the sender, that costs a busy gateway nothing.
The audit's phase `gateway` has not been repeated with it.

**Test.** `TestGatewayThatOnlySendsHidesNoStall`. It failed 123 of 1,000 seeds before, and fails none.
