# shortage-1: a stale table hid restarted relays in a small cell

- **Found by** the tester of the fixes to the gateway and the window. With 8 restarting relays, 12 of 90 users lost their flows and all service. It is the rest of ledger-2.
- **Cause.** The gateway's candidate was inadmissible while the same relay was attaching at its old address, and the next lookup restored that address.
- **Fix.** The gateway's address replaces that member, and any address that the directory only repeats. The script reset 6 of 36 flows before, and none in two runs after.
- **Test.** `TestGatewayAddressReplacesStaleDirectoryAddress`.
- **Cost.** Each window keeps the IDs and addresses of its last lookup.

A second new address from the gateway was erased together with the member at the first, so the stale one returned. `addCandidates` now records it after that removal (`TestSecondGatewayAddressReplacesStaleDirectoryAddress`). The merge tester gave the lead.
