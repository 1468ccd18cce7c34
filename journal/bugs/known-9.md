# known-9: stalls of over 10 s with a starved gateway

**Found by** fleet runs of `gateway-starved.toml`. At scale 0.3, 3 of 5 seeds showed it at `e5d38c9` (up to 13.2 s), and 1 of 6 at `eb34efd` (11.1 s).

**False alarms.** The three stalls at `e5d38c9` were uploads that had delivered one to three bytes. The checker counted an incomplete tag only when the origin's connection ended,
which a paused gateway delays beyond the flow's end. It now counts each read. The longest stall of those seeds is then 9.45 s. `TestPartialTagIsProgressOnlyForItsFlow` shows it.

**A real stall.** In the trace of `eb34efd`, bytes written at 79.2 s reached the gateway at 87.2 s, just after it had reset their flow as stalled. It confirms such packets, which stops the sender's timer.
The watermark covers only the time since the reset, so the sender reported the flow at 90.3 s.

**Fix.** Until the sender knows of such a reset, the gateway does not confirm the packet with the flow's next byte. That packet counts as lost.
`TestUploadThatArrivesAfterAStallResetIsNotConfirmed` shows it. The scenario was not run again with this fix, and the stall of 10.46 s with 13 relays per cell was not examined.
