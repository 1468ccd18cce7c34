# procedure-6: an unpublished root rotation deleted the flow log

- **Found by** the procedure tester.
- **Symptom.** One directory started with an outdated machine's root rotation. Gateways deleted their flow logs, and served a removed issuer's user.
- **Cause.** Since operator-15, a gateway accepts a newer root key from one directory. It kept only the users' revocations of the published manifest.
- **Fix.** Until its manifest is published, a node also keeps the published retention if that is longer, and in a fork the published bans and denials. [Removed issuers](procedure-1.md) are revocations.
- **Test.** `TestUnpublishedRootRotationKeepsTheFlowLogAndTheDenyList`.
- **Cost.** A node applies each publication twice. [runbook-1](runbook-1.md) limits the longer retention to forks.
