# trace-2: one relay's unrequested signals reset idle flows in an outage of the uplink

- **Status.** Open. Its fix caused [stall-3](stall-3.md) and was reverted.
- **Found by** the tester of clients' records.
- **Symptom.** One relay of 10 sends a Receipt every second. An uplink outage of 12 s resets 8 of 8 idle flows.
- **Cause.** `recordSignal` takes every signal but an introduced Challenge for an answer, so the session never takes its link for down.
- **Failed attempt.** During a link test over several paths, a relay's signal counted only within 1 s of another relay's. Otherwise the sender requested a receipt for a random token (a nonce), which any relay returns in a Detached.
  The test's failures fell from 400 of 400 seeds to none of 1,000, and the tester's script reset no flow. Two colluding relays could still hide an outage.
  But a lone relay then needed two round trips to show a working link, which caused silent stalls after ordinary faults. Those are worse than a visible reset.
  Sending the nonce only after a relay's second signal was no better. The journal of stall-3 has two more variants.
- **Not tried.** A nonce in the link test's own requests, so that one round trip is proof.
- **Tests.** `TestIdleFlowSurvivesUplinkOutageBesideUnrequestedReceipts` and `TestIdleFlowSurvivesUplinkOutageBesideColludingRelays` are marked as known bugs.
