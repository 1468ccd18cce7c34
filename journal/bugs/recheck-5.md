# recheck-5: under `--user-rate`, large datagrams in both directions stalled their user's streams

- **Found by** the recheck tester. After [fork-6](fork-6.md), echoes of 60 kB at 1 Mbit/s still delayed a TCP echo by 20 s.
- **Cause.** Outgoing datagrams took the time that a reply had left to the streams.
- **Fix.** Each outgoing datagram postpones the next reply by its own duration. The echo takes 5.2 to 5.4 s, as with small datagrams.
- **Test.** `TestLargeDatagramLeavesEqualTimeToStreams`, `TestOutgoingDatagramsLeaveHalfOfTheRateToWaitingStreams`.
- **Wrong guess.** That the cause was a datagram passing uncharged between two turns. Charging it is right, but alone left 16 to 18 s.
- **Cost.** Fewer replies while both directions are saturated: 138 instead of 197 in one run at 256 kbit/s.
