# closing-1: `lirra connect` hung after its output and its flow had both ended

- **Found by** the tester of the fixes to the connectors. [connector-6's fix](connector-6.md) had caused it.
- **Cause.** It waited for the input's EOF to be sent, which never happens on a flow that has ended.
- **Fix.** It waits for any end of the copy.
- **Test.** `TestClosedApplicationDoesNotWaitForAnEndedFlow`.
