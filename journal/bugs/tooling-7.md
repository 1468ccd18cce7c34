# tooling-7: `LirraManifestOutdated` missed a gateway after `publish --force`

- **Found by** the tooling tester.
- **Symptom.** A partitioned gateway served a revoked user for 145 s without that alert.
- **Cause.** The rule fired only for a lower serial, and `--force` can lower that of the directories.
- **Fix.** It fires for any difference. It still misses a fork with an equal serial, until the next change.
- **Test.** `TestManifestAlertFiresForAnyDifferenceOfSerials` evaluates the rule's expression itself. The tester's script ran Prometheus.
- **Cost.** None measured. `!=` was rejected, because it holds for the NaN that the rule gets while no directory is scraped.
