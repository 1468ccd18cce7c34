# ending-8: with `-tags portable`, a `--tun` sender never connected

**Found by** the ending tester: the sender stayed at "no relay delivers".

**Cause.** The portable sockets ignored `LoopConfig.ProtectSocket`, so the sender's own packets were not exempt from its tunnel.

**Fix.** They apply it to each UDP socket and each dialed TCP socket, like the Linux ones.

**Test.** `TestUDPAndDialedSocketsAreProtected`, in both builds.
