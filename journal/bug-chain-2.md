# chain-2: after a published key rotation, a directory without a majority refused new senders

- **Found by** the tester of the key rotations. It is a regression from the fix of [runbook-7](bug-runbook-6.md).
- **Symptom.** A directory that had missed the rotation, or was reinstalled after it, answered each download with 409 while the others were down.
- **Cause.** It withholds keys that it has not seen published, and learned of a publication only from `publish` or a majority.
- **Fix.** A gateway that has seen the directory's version published tells it so, with the request that `publish` uses.
- **Rejected.** Serving the manifest whenever no majority answers: a lost rotation would again pin senders for good.
- **Test.** `TestDirectoryWithoutAMajorityServesARotationThatTheGatewayHasSeenPublished` fails without the fix.
- **Cost.** One upload per gateway to such a directory. It still refuses if no gateway that reaches it has seen its version at a majority.
