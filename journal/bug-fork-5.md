# fork-5: a gateway enforces a lost race's revocation while that directory is down (open)

- **Found by** the second tester of the fixes to publication.
- **Symptom.** The user stays refused and the gateway warns, until the directory returns or the losing machine pulls and publishes.
- **Cause.** The fix of operator-11 enforces a fork's revocations until all directories agree.
- **Why it stays open.** To a gateway, the last copy of a published revocation looks the same. Forgetting the fork would serve that user
  whenever its directory is unreachable, which is worse than enforcing a revocation that the operator has signed.
- **Test.** `TestGatewayForgetsALostRaceWhileItsDirectoryIsDown`, marked as expected to fail.
