# runbook-6, runbook-7: a lost root rotation pinned nodes to a chain that nobody could continue

- **Found by** the tester of the operator's procedures.
- **Symptom.** A root rotation reached one directory, and the operator restored a backup and rotated again. Gateways refused the published chain for good, and could not restart (runbook-6).
  So did 4 to 7 of 12 senders, which only their users could repair (runbook-7).
- **Cause.** Each rotation names a new successor, and every node pinned the first chain that it saw.
- **Fix.** Against a majority, a gateway or directory pins only the chain that it has seen published.
- **Open.** Senders and relays still pin the first chain, and take any higher revision (runbook-7). Withholding unpublished keys from them fixed that, but [refused new users in plain rotations](chain-2.md), and was removed.
- **Rejected.** Deriving the successor from the keys, so that both rotations agree: one leak of those keys would then reveal every later root key.
- **Test.** `TestRepeatedRootRotationEndsTheForkOfALostOne` fails without the fix. The two `TestSenderReceivesNoUnpublished` tests are expected to fail. `TestMajorityReplacesNoPublishedRootChain` covers the pin.
- **Cost.** A node that was [installed with the lost rotation](chain-4.md) has seen no publication, and must be installed again.
- **Since [the set of records](../signed-set.md),** no majority decides. The new `next-root.key` repeats the same rotation. If that file is lost too, whoever has the lost rotation follows every change of that root key, but no further rotation. `TestNodesAndSendersFollowTheRepetitionOfALostRootRotation` replaces the tests.
