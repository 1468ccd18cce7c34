# rotation-1, rotation-4: a missing `published.json` forced a rotation

- **Found by** the rotation tester.
- **Symptom.** After a directory's restore or upgrade, gateways discarded a published revocation.
- **Cause.** The fix of epoch-2 took the keys of a node without that file for forced.
- **Fix.** That fix is undone.
- **Test.** `TestMissingPublishedFileForcesNoRotation`, `TestRotationAtALegacyMajorityErasesNoRevocation`.
- **Cost.** epoch-2 is open again.
