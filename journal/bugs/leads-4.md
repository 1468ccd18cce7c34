# leads-4: `init` replaced keys that cannot be recovered

- **Found by** the tester of the leads.
- **Symptom.** With `manifest.json` lost, every command recommended `init`, which replaced `policy.key` and `next-root.key`.
- **Cause.** Only the manifest marked a state directory as used, and the first link of a root chain always generated both keys.
  A manifest of format 1 that was restored beside newer keys had the same effect.
- **Fix.** With a policy key, a successor key or a user list, `init` and the other commands fail and say how to restore the
  manifest. The conversion of format 1 uses the key files that exist.
- **Test.** `TestLostOrRestoredManifestReplacesNoKey`.
- **Cost.** `init` no longer reuses the state directory of an abandoned network.
