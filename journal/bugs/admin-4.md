# admin-4: a power loss restored the old keys' file names

- **Found by** the tester of the operator's tools.
- **Symptom.** After a published rotation, the operator moved a useless `next-root.key` to separate storage.
- **Cause.** The renames of the key files were not synced.
- **Fix.** Each rename syncs the directory.
- **Test.** `TestKeyRotationSyncsItsLastRename`, which reads the system calls.
- **Cost.** Up to six more syncs per rotation.
