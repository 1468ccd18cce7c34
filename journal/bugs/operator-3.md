# operator-3: a removed gateway ignored revocations during its drain

- **Found by** the operator tester.
- **Symptom.** Revoked and denied flows carried data for the whole 60 s.
- **Cause.** Directories withheld the policy from a key that the manifest no longer lists.
- **Fix.** They serve it, and nothing else, for 2 more minutes. A removed gateway that cannot get a change for 3 s ends its drain. The script's flows now end after 0.6 and 0.8 s.
- **Test.** `TestRemovedGatewayReceivesThePolicyOrKnowsThatItLacksIt`, `TestRemovedGatewayKeyExpiresDespiteLaterManifests`.
- **Cost.** A leaked gateway key reads the policy for 2 minutes after its removal. With directories of `eb34efd`, the drain after a removal lasts only about 6 s.
