# runbook-3: `show --json` listed a removed issuer as a revoked user

- **Found by** the tester of the operator's procedures. It is a regression from the fix of [procedure-1](procedure-1.md).
- **Cause.** `remove-issuer` no longer added the key to `removed_issuers`, by which `show` recognizes its entry in the revocations.
- **Fix.** It adds the key.
- **Test.** `TestRemovedIssuerIsNoRevokedUser`.
- **Cost.** None.
