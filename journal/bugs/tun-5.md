# tun-5, tun-6, api-6: a lost reset left an application waiting

- **Found by** the TUN tester and the API tester. Connections had no error long after their flows' end: after a restart or a pause of the supervisor, and after `mobile.Sender.Stop`.
- **Cause.** Three ways to lose one packet: a new supervisor read the device before it had the mappings, a mapping's removal overtook the reset, and a burst overflowed the device's queue. No kernel retransmits a reset.
- **Fix.** `Rewriter.ResetConnection` probes the application's socket after each mapping's end and at a stop, and resets it with the sequence number of its answer, until it is gone. The probe is a SYN-ACK, which connection tracking passes whatever its numbers. A new supervisor gets the mappings and the incomplete resets before it reads the device.
- **Test.** `TestTUNRepeatsALostReset`, `TestMobileSenderOnTUNDescriptor`.
- **Rejected.** A probe with a data byte could fall into the window and corrupt the stream.
- **Cost.** Two to five local packets per connection. A stop waits 1.5 s longer, with `--tun` up to twice, if a container has vanished with open connections.
