# known-41: requests fail while the directories lack CPU time (partly open)

**Found by** the fleet run on 1,000 machines, in which 2.2% of the requests failed ([directory](../directory.md)). That run was not repeated.

**Cause.** We stopped two real directories for about 5.5 s of every 6 s while 300 senders started. After each pause, a directory refused the handshakes that had waited for over 1 s,
although it had the time to answer them all. Their senders backed off, and met the next pause.

**Fix.** The last pause does not count toward that wait.

| Version | Failed requests |
|---|---|
| `eb34efd`, one run | 19% |
| With the exemption for a short queue, one run | 17% |
| With this fix, three seeds | 0, 0, 0 |

With pauses of 1.5 s, neither of the first two versions failed a request from second 5 on.

**Cost.** After a pause, a directory can spend a second on handshakes whose clients have left.

**Still open.** A directory that really cannot answer its senders' first lookups makes them back off, and their flows are refused meanwhile.
`TestScenariosWithKnownIssues` has that case: with 92% of the time unreachable, 70% of the requests fail.

**Test.** `TestPauseDoesNotCountAsWaitInALongQueue`.
