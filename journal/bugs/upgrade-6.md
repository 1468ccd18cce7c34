# upgrade-6: a new port or a reverted removal reset a gateway's flows

- **Found by** the upgrade tester.
- **Symptom.** All flows were reset within 0.4 s of `publish`.
- **Cause.** The supervisor restarted the gateway without a drain, and could end a drain only by a restart.
- **Fix.** Every change of the ID or the port drains first. If the manifest has the running entry again, the drain is canceled and the flows stay.
- **Test.** `TestChangeOfAGatewaysEntryResetsNoFlow`.
- **Cost.** The new port opens only after the drain. A sender that knew of the canceled drain keeps asking for another gateway until its session ends.
- **Rejected.** Finishing the drain after a reverted removal refuses new users of a single gateway for up to 60 s.
