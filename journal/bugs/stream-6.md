# Three kinds of dead TCP peer went unnoticed

ID: stream-6. The stream tester found it.

**Symptom.** Flows outlived their dead peer by 943 s (an application during a download), 939 s (an origin that was sent a FIN) and 198 s (an origin with a zero window).

**Cause.** The kernel sends no keepalive while output is unacknowledged. Our check for that case ran only when a flow polled its delivered offset, ignored a FIN, and waited for three window probes up to 120 s apart.

**Fix.** Each socket of the Linux loop runs its own timer while it has unacknowledged output, and then limits the probe interval to 15 s with `TCP_RTO_MAX_MS`. All six flows of the script are reset within its 75 s.

**Rejected design.** `TCP_USER_TIMEOUT` also ends a live peer that does not read.

**Tests.** `TestSilentPeerFailsASocketWithUnacknowledgedOutput`, `TestThreeWindowProbesFitThePeerTimeout`.

**Cost and limits.** One `getsockopt` per 5 s and writing socket. Before Linux 6.15 the probe interval cannot be set, so three probes can take 6 minutes. That stays open (`TestDeadPeerIsNoticedBetweenTwoWindowProbes`): between two probes, a live peer is as silent as a dead one. The portable loop relies on its kernel's retransmission timeout.
