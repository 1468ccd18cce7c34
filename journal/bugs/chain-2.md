# chain-2, chain-3: directories refused new senders after a plain key rotation

- **Found by** the tester of the key rotations. Both are regressions from the fix of [runbook-7](runbook-6.md).
- **Symptom.** A directory that had missed a rotation, or was reinstalled after it, answered each download with 409 while the others were down (chain-2).
  With one of three directories down, a user who started within 0.5 s of a rotation's upload got 409 from the other two, and `lirra connect` failed after 20 s (chain-3).
- **Cause.** A directory withheld keys that it had not seen published, and learns of a publication only after it has the manifest.
- **Failed attempt.** Gateways reported the publication to such a directory. That fixed chain-2, but cannot close the interval of chain-3.
- **Fix.** Directories serve their manifest to everybody again.
- **Test.** `TestDirectoryServesARotationWhosePublicationItHasNotSeen` fails without the fix.
- **Cost.** runbook-7 (6 of 12 senders) and the senders of [runbook-5](runbook-5.md) that lose their gateway are open again, as in `eb34efd`. Both need an unpublished rotation at a directory.
