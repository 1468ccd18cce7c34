# procedure-5: a directory with a new key confirmed publications that it did not store

- **Found by** the procedure tester.
- **Symptom.** After `rotate-root` and a new directory key from an outdated machine, the directory's file stayed unchanged, and a restart lost a published revocation.
- **Cause.** Its stored manifest did not list its key, so it applied a gateway's rules and kept its file. It did not count its own vote for the majority that lets `--force` discard revocations.
- **Fix.** A node is also a directory if the update lists it as one, and counts its own vote. Since [merge-2](merge-2.md), every accepted manifest is written.
- **Test.** `TestDirectoryWithANewKeyRefusesARootRotationThatLacksARevocation`.
- **Cost.** That directory does not start, as with `eb34efd`. After a leak, `publish --force` must precede the new node key.
