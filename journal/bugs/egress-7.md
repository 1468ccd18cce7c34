# egress-7: `--user-rate` delivered expired replies

**Found by** the egress tester: with 100 UDP flows at 256 kbit/s, 170 of 190 replies took 1.1 to 1.7 s.

**Cause.** A turn was smaller than a datagram, and a partly read reply does not expire.

**Fix.** A turn extends to the end of a datagram, up to one second of the rate. On real processes the longest delay is 0.76 s.

**Test.** `TestTurnReadsWholeDatagrams`.
