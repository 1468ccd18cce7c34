# stream-15: a killed sender's origin stays blocked for 68 s (open)

The stream tester found it.

**Symptom.** After SIGKILL of a sender whose applications read at 20 kB/s, the origin's writes blocked for 67 to 69 s.

**Cause.** Bytes beyond the credit are not pending, so the flow has no timer.

**Failed attempt.** Such a flow broke 9.4 s after its peer's last packet, if its reader had progressed in the 10 s before that packet. The script's five origins were reset after 9.3 s.
But an outage of the user's link of about 8 s then broke slowly read transfers in both directions, which had survived it. That is worse than an origin that waits, so the change was reverted.

**Why no timer can keep both promises.** For 60 s, a gateway receives the same from a killed sender as from one without a link: nothing. The first needs a reset at the origin within 10 s, and the second that connection after 60 s.
Only the sender's kernel knows the difference. Its ICMP error would reach a relay, if firewalls pass it, and the protocol has no message that takes it to the gateway. That was not built.
An upload needs no such timer, because a sender can tell its own outage from the gateway's death.

**Tests.** `TestFlowsOfSlowAndStoppedReadersSurviveAnOutage` fails with the timer, and passes 100 seeds in each direction without it.
`TestGatewayDeathResetsTheWriterOfASlowlyReadUpload` passes, and `TestSenderDeathResetsTheWriterOfASlowlyReadDownload` is expected to fail.
