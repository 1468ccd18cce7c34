# tooling-8: replacing a gateway's key left its flow log undeleted

- **Found by** the tooling tester.
- **Symptom.** The records were neither searched nor deleted.
- **Cause.** The guide moved the node to a new state directory, of which the old one is independent.
- **Fix.** The guide replaces `node.key` within the state directory, so a directory also keeps its manifest. No code changed, and the tester's script, which has the old steps, still fails.
- **Test.** `TestReplacementOfNodeKeysKeepsTheFlowLog` follows the new steps.
- **Cost.** The node is stopped while the manifest is signed.
- **No fix in the code is possible.** A process with a new state directory has no record of the old one, which may be on another host, and the old process has exited.
