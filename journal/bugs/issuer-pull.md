# issuer-pull: a sign-up machine could not `pull` after it had pulled the loser of a race

- **Found by** reading `Import` during the fix of operator-11.
- **Symptom.** Every later `pull` asked for `policy.key`, which that machine should not have.
- **Cause.** `pull` tried to sign the loser's revocation again, although the machine had only pulled it.
- **Fix.** A machine without the policy key and the root key drops pulled revocations that the directories no longer have.
- **Test.** `TestIssuerWithoutThePolicyKeyCanPullAfterItPulledTheLoserOfARace`.
- **Cost.** None measured. `manifest.replaced.json` keeps the dropped policy.
