# operator-21, known-5: a gateway without a majority of the directories serves revoked users (open)

- **Found by** the operator tester. The case without any directory was a known limit.
- **Symptom.** A running gateway in a partition with one of three directories serves a user who was revoked on the other side.
- **Cause.** A gateway needs a majority only at its start.
- **Why it stays open.** The gateway receives the same messages whether the other directories are down, or have accepted a
  revocation behind a partition. In the first case its flows must continue and new ones must open; in the second, that user's must
  end within 5 s. No rule satisfies both.
- **Rejected without a trial.** Refusing only new sessions would leave the revoked user's session open, and would turn an outage of two
  directories into one for every user who reconnects or fails over. It would also break the promise that a sender's first start needs one directory.
- **Restored disks.** If a gateway and a majority of the directories have all lost a change and reach no node that has it, nothing
  tells them that it existed. Waiting for every directory would prevent a gateway's start whenever one is down.
- **A disk lost during a race.** If a directory loses the winner with its disk while the loser's `publish` still runs, it confirms the loser, and both commands succeed.
  The bans and denials of the loser can then be lost. Nothing tells that directory what it had. Seed 10036 of `TestRandomOperationsLoseNoPublishedChange` shows it, and is marked as expected to fail.
- **Test.** `TestGatewayInAMinorityPartitionRefusesARevokedUser` and `TestRestoredMajorityConfirmsNoGatewayThatLacksARevocation`, marked as expected to fail.
- **Since [the set of records](../signed-set.md),** a disk lost during a race loses nothing, which closes known-5.
