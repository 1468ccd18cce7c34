# operator-1: a second revocation restored a user's access

- **Found by** the operator tester.
- **Symptom.** A user whom `327d0ea` had revoked was served again after a second `revoke` and `publish`.
- **Cause.** The conversion gives such a revocation the highest 48-bit time. A repeated revocation is one millisecond later
  than the previous one, and its encoding truncated 2^48 to 0, which revokes nothing.
- **Fix.** The increment saturates. No other command writes a time of 0, so readers take 0 for the maximum: a damaged policy
  has its effect again on each upgraded node, without a new signature.
- **Tests.** `TestRepeatedRevocationKeepsThatOfFormat1`, and `TestFormat2StateKeepsItsEffectAndRegainsAnOverflowedRevocation`
  on a state directory that `eb34efd` wrote and damaged.
- **Cost.** None.
