# operator-6: a gateway with an outdated manifest deleted its flow log

- **Found by** the operator tester.
- **Symptom.** After a start from an old `--manifest`, 0 of 21 records remained.
- **Cause.** Serving waited for the directories to confirm the manifest, and deletion did not.
- **Fix.** The retention is unlimited until then. A manifest without its policy, which may be a fork, does not change it.
- **Test.** `TestUnconfirmedManifestDeletesNoFlowLog`.
- **Cost.** A gateway that starts without a majority keeps expired records until it has one.
