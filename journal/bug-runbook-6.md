# runbook-6, runbook-7: a lost root rotation pinned nodes to a chain that nobody could continue

- **Found by** the tester of the operator's procedures.
- **Symptom.** A root rotation reached one directory, and the operator restored a backup and rotated again. Gateways refused the published chain for good, and could not restart (runbook-6).
  So did 4 to 7 of 12 senders, which only their users could repair (runbook-7).
- **Cause.** Each rotation names a new successor, and every node pinned the first chain that it saw.
- **Fix.** Against a majority, a gateway or directory pins only the chain that it has seen published. A directory gives senders and relays no other chain, unless it is forced or the directory is the only one.
- **Rejected.** Deriving the successor from the keys, so that both rotations agree: one leak of those keys would then reveal every later root key.
- **Test.** `TestRepeatedRootRotationEndsTheForkOfALostOne` and `TestSenderReceivesNoUnpublishedRootChain` fail without the fix. `TestMajorityReplacesNoPublishedRootChain` covers the pin.
- **Cost.** After a key rotation, a directory with an empty disk serves no manifest to senders and relays until it has seen a majority, or [a gateway reports the publication](bug-chain-2.md).
  One that was installed with the lost rotation has seen no publication, and must be installed again.
