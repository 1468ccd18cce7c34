# stream-12 = guards-6: `--user-rate` dropped datagrams far below the rate

**Found by** the stream tester and the guards tester: at 400 kbit/s no datagram of 1,200 bytes arrived, and beside downloads at 10 Mbit/s as few as 26 of 500.

**Cause.** Datagram sockets had the limiter of streams, which truncates a write or makes it wait. A flow offers each datagram only once.

**Fix.** Outgoing datagrams pass or drop whole. They may take half of the rate, and whatever else is unused, and are charged to the user's pacer. Replies have their own limiter, so they wait for no round of streams, and expire after 0.75 s.

**Test.** `TestUserRateCarriesDatagramsBesideDownloads`, which also checks that a flood stays within the rate. On real processes every datagram of both testers' cases arrives.

**Cost.** An outgoing datagram above both one second of the rate and 2,320 bytes is always dropped.
