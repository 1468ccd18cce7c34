# trace-2: one relay's unrequested signals reset idle flows in an outage of the uplink (open)

- **Found by** the tester of clients' records.
- **Symptom.** One relay of 10 sends a Receipt every second. An uplink outage of 12 s resets 8 of 8 idle flows.
- **Cause.** `recordSignal` takes every signal but an introduced Challenge for an answer, so the session never takes its link for down.
- **Attempts.** None. A Receipt has no nonce, and link tests leave requests outstanding, so matching it to a request would not suffice. `MayBeUnsolicited` could require a recent signal from a second relay.
- **Test.** `TestIdleFlowSurvivesUplinkOutageBesideUnrequestedReceipts`, marked as a known bug, fails for 10 of 10 seeds.
