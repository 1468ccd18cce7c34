# Flows without an open blocked a gateway's event loop

ID: guards-1. The guards tester found it.

**Symptom.** One user named 16,000 flows in each of 32 sessions, without an open. Other users stalled for up to 15 s, and the gateway grew by 316 MiB.

**Cause.** Data may overtake its open, so any frame created a flow. Such flows, and refused ones that awaited a confirmation, counted toward no limit of the user. Each removal moved the whole table.
Out-of-order ranges could occupy four times the memory for which their buffer was charged.

**Fix.** A user's sessions share 4,096 unadmitted flows, and each may always have 64. A frame that would create another is not acknowledged, so an honest sender repeats it.
The same applies while removed flows accumulate in a session's queues. Removing a large table's first flow moves nothing. A buffer takes 128 ranges per chunk.
The script now shows no stall and a growth of 5 MiB.

**Rejected design.** A timeout for unopened flows bounds nothing within its duration.

**Tests.** `flow_table_test.go` and `flow_ranges_test.go` in `transport`.
