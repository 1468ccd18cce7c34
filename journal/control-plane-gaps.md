# Gaps in the control plane, found by reading and by trying mistakes

All figures are from a 32-core virtual machine with a load average near 90.

## When a drain ends

A gateway without flows exited after 3 s, but a sender at a round trip of 3 s needs about 30 s to move. `TestDrainOutlastsTheMoveOfASenderWithALongRoundTrip` draws
round trips of 0.3, 1.5 and 3 s, and requires that the first flow after the exit takes no longer than usual.

| Rule | Failing seeds |
|---|---|
| 3 s | 43 of 100 |
| 3 s plus 10 of the session's round trips | 17 of 300; 16 with 16 round trips |
| Until no sender that has another cell still names this one its primary, or it has been silent for 10 s | 5 of 300 |
| The same with 20 s (chosen) | 0 of 300 |

The wrong guess was that the gateway knows the round trip. A path's estimate rises by a bounded step per sample, so after one short flow it was 0.1 s instead of 3 s.
The cost of the chosen rule: a vanished sender, or one whose close notice is lost, delays the exit by up to 20 s.

## Connections per gateway and directory

Each gateway has four: table pushes, introductions, queries and the version poll. One directory process served real publishers with 333 relays each, with and without the
last two, alternately, three times for 8 s.

| Gateways | Connections each | Directory cores | Directory RSS, MiB |
|---|---|---|---|
| 120 | 2 | 0.08 to 0.10 | 47 |
| 120 | 4 | 0.06 to 0.13 | 57 to 59 |
| 1,200 | 2 | 0.52 to 0.60 | 280 to 284 |
| 1,200 | 4 | 0.60 to 0.81 | 368 to 395 |

They stay separate. At ten times launch size, merging would save about 0.1 core, 100 MiB and 2,400 of 16,000 connections, and a policy download would then delay pushes.

## The other gateways' addresses

| Option | Result |
|---|---|
| The operator adds them to the deny list | The earlier state: open by default |
| A field in the manifest | Not built. It needs the root key for each change of a pool, publishes the exits, and misses an unlisted IPv6 address |
| Gateways report their pool and public interface addresses in the query poll (chosen) | No setting and no further connection. A new address spreads within one poll of 5 s |

## Ending denied flows

The dialer wraps each origin socket, and scans the wrappers in batches of 256 after each change of the policy. That costs one allocation per flow and one indirect call per
socket operation, neither of which was measured. The flow ends as a connection reset: with the reason "egress denied", the HTTP proxy would write a 403 into the open response.

## Revocations that were lost

| Mistake | Effect | Change |
|---|---|---|
| A node used the state directory of `lirra network`, as with one `LIRRA_STATE_DIR` | It replaced `manifest.json`, and with it an unpublished revocation | A node never writes that file |
| `revoke --id` with a clock behind the issuer's | Exit status 0, and the user stayed valid | It covers two days more. A later invitation of that user is dated accordingly. A permanent revocation would leave no date for one |
| One signature with a clock far ahead (read, not reproduced) | Revocations of unexpired invitations were pruned | Pruning starts at 300,000 entries |
| A gateway started before its clock was set | Expiries used the wrong time until a restart | They use the wall clock |
