# runbook-5: one directory's unpublished manifest made gateways reset valid users

- **Found by** the tester of the operator's procedures.
- **Symptom.** One of three directories started with an outdated machine's root rotation. Gateways refused the users of an issuer that it lacked, which is a regression from `eb34efd`. A gateway that it lacked drained, also after a rotation of the policy key.
- **Cause.** Since [operator-15](operator-13.md), a gateway took a newer root key from any one directory. It also took any newer manifest without a policy.
- **Fix.** From a listed directory it takes either only once that reports it as published, or a majority holds it. A forced root rotation and `--manifest` work as before.
  Senders had also adopted that manifest, and with it lost their gateway. That [remains open](runbook-6.md).
- **Test.** `TestGatewayIgnoresAnUnpublishedRootRotationOfAnOutdatedMachine` and `TestGatewayTakesItsRemovalOnlyFromAPublishedManifest` fail without the fix.
  `TestGatewayFollowsAPublishedRootRotationPastTheDirectoriesOfALeakedKey` covers the reason for the old rule.
- **Cost.** Such a manifest arrives up to one poll later. A directory of `eb34efd`, or one whose `manifest.json` was overwritten, still reports any manifest as published.
