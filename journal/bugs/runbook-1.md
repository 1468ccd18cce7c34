# runbook-1: a gateway in a minority partition kept its flow log after `set-flow-log off`

- **Found by** the tester of the operator's procedures. It is a regression from the fix of [procedure-6](procedure-6.md).
- **Symptom.** A gateway that reached one of three directories stored the change, and kept recording destinations. Users' status showed no flow log.
- **Cause.** It kept the longer retention until it had itself seen the change at a majority.
- **Fix.** It keeps the longer one only in a fork. A direct successor of the published manifest has a shorter one only if the operator has set it.
- **Rejected.** Trusting one directory's report of a publication: a directory takes any file that was copied into its state directory for published.
- **Test.** `TestGatewayInAMinorityPartitionFollowsAShorterRetention`.
- **Cost.** A `set-flow-log off` that reaches a gateway and then loses a race deletes its log, as with `eb34efd`.
