# field-1: a stream to a closed UDP socket was carried without end

- **Found by** the field tester. 165 s after the close, the link still received 81 to 103 kB/s.
- **Cause.** Inbound datagrams refreshed the idle timeout, and the kernel's port unreachable was ignored.
- **Fix.** That error ends the flow if it concerns the socket's last destination. Any other only undoes the refresh, because a live connected socket refuses third parties too.
- **Test.** `TestTUNEndsOnlyTheFlowsOfClosedUDPSockets`.
