# The operator's daily work

## Bulk invitations

Each `invite` rewrote the user list, so 150,000 would have taken about 20 hours. One command now signs on all cores and writes once: 12.8 s on two busy cores, and 1.6 s
to revoke 5,000 (one run each). An append-only list would shorten the 1.4 s of a single further invitation. It was not built, because the present file needs no
migration and is replaced atomically. The list is written before the output: a lost invitation can be reissued, but an unrecorded one is valid and invisible.

## Reports

| Option | Cost |
|---|---|
| Gateways push all users every 10 s | About 2 MB/s of JSON per directory at 150,000 users (computed), and directories would hold everyone's activity |
| Gateways push only rankings | No answer about one user |
| The directory asks on demand through a long poll (chosen) | One idle connection per gateway and directory. With 120 gateways a command takes 0.7 to 1.6 s, including the reading of 150,000 names |

A low mean rate usually means an idle user, so "slowest" ranks the rate while data waited at the gateway. A gateway cannot see devices or addresses, so sharing is
shown as sessions.

## Flow log

The manifest switches it, not a gateway's flag, so users' status cannot disagree with the gateways. A running sender learns of it within about 10 minutes. It records
attempts, because scans cause many reports and most of their connections fail. It records no end time, which would need a wrapper around each origin socket; a search
for a long connection needs a wide window. It is off by default, because it is the only record of destinations.

## Copied and changed gateways

Two processes with one key replaced each other's tables. "The first one wins" would let a copy lock out the real gateway, and the TCP source address need not be the
listed one. Relays reach only the listed address, so a second process prevails only if it has more relays. A closed connection frees the key at once, so a restart after a
crash is not delayed.

A gateway that was removed and added again ran under its old ID and served nobody. The first fix, in `de4e264`, restarted it within its process under the new ID. That
passed the fault script but reset all flows, and in an end-to-end test a new user had no service for 60 s: the relays registered again before they had the new manifest.
A key now keeps its ID. The restart remains for a changed port, and for a gateway that has drained because it was removed and so receives no revocations.

## Fleet page

Checked in Chromium with 120 gateway processes, at 1,280 and 390 px.

| Fault | Change |
|---|---|
| Labels of 7 px | Only the plotted lines scale with the width |
| A refresh canceled scrolling | It updates nodes in place |
| A paused directory drew an outage | Samples after a late tick are omitted, and the line has a gap |
| Load above capacity | The page shows at least the load as capacity. The estimate itself is unchanged, and starts at 4 Mbit/s for an unused relay |
| A user counted twice in a drain | The total omits draining cells |
