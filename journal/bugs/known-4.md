# Windows took its own kernel for the far end

ID: known-4, a limit that the guarantees recorded.

**Cause.** Windows has no query for a socket's send queue, so a flow ended once the sender's kernel had all bytes. A following reset could discard them.

**Fix.** `SIO_TCP_INFO` gives the connection's state. After `CloseWrite` the count of unacknowledged bytes is unknown until that state shows the FIN as acknowledged, and the flow waits for that.

**Rejected design.** `BytesOut` minus `BytesInFlight` would give a count, but the documentation does not say whether it includes retransmissions.

**Test.** `TestFlowDoesNotFinishWhileItsDeliveryIsUnknown` covers the flow. **The Windows call was compiled and compared with the documented structure, but never run.** Before Windows 10 1703 it fails, and the old behavior remains.
