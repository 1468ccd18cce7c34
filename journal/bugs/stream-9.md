# A failed open lost a forwarded port's bytes without a report

IDs: stream-9 = proxy-3. The stream and proxy testers found it.

**Symptom.** An application wrote to a `--forward` port and closed just after the gateway's death. Only the count of refused flows grew.

**Cause.** `IsBroken` required an opened flow, but a forwarded port takes bytes before the open is answered. Without a session they are still in the socket, so the flow's offsets do not show them.

**Fix.** [`HasLostBytes`](stream-3.md) also applies to refusals, and includes early data and unread bytes in the socket.

**Test.** `TestRefusalReportsTheBytesThatItLoses`.

**Cost.** Such a flow counts as both refused and broken, also if its application did get the refusal.
