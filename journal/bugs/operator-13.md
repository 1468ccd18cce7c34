# operator-13, operator-15: gateways stayed on the wrong side of a key rotation

- **Found by** the operator tester.
- **Symptom.** A gateway with a rotation that had reached one directory, or with a list of directories that a leaked root key had signed, ignored later revocations.
- **Cause.** Older keys were always outdated, and a conflict needed a majority of the gateway's own list.
- **Fix.** A node enforces the revocations, bans and denials of a majority that it refuses. A gateway accepts a newer root key without a majority, [once it is published](runbook-5.md).
- **Test.** `TestRotationAtAMinorityBlocksNoLaterRevocationOrDenial`, `TestForcedRotationDiscardsTheChangesOfALeakedKeyForGood`.
- **Cost.** A root rotation at one directory reaches all gateways. If its `publish` failed, they cannot restart until the root machine pulls and publishes.
- **Rejected.** A majority that overrules newer keys would undo `publish --force` during its uploads.
