# ci-4: a pending connect left the tunnel during a stop

- **Found by** CI. `TestTUNStopEndsPendingConnects` got "no route to host" once, instead of `ECONNABORTED`.
- **Cause.** A stop removed the routes, then the firewall, then the device, and only then aborted the connects that were pending. A SYN retransmission between the first two steps was rejected by the firewall. One after the second step left on the physical link, with the device's address as its source, and showed the local network a destination that the application had asked of the tunnel.
- **Fix.** The stop also aborts those sockets before it removes anything.
- **Rejected.** Closing the device first would need only one pass. But the device is the lock between senders, so the stop could remove the rules of the next one.
- **Test.** It now has 200 connects whose retransmissions are 5 ms apart, and a capture on the link. Before the fix 24 of 24 runs failed, 2 with CI's error and 22 with a leaked SYN. After it none of 24 did.
