# trace-2: one relay's unrequested signals reset idle flows in an outage of the uplink

- **Found by** the tester of clients' records.
- **Symptom.** One relay of 10 sends a Receipt every second. An uplink outage of 12 s resets 8 of 8 idle flows.
- **Cause.** `recordSignal` took every signal but an introduced Challenge for an answer, so the session never took its link for down.
- **Fix.** While a session with flows tests its link over several paths, a relay's signal counts only within 1 s of another relay's. Otherwise the sender requests a receipt for a random token, which any relay returns in a Detached, and that answer counts once.
- **Failed attempts.** A nonce only after a relay's second signal, with a burst of one, delayed the evidence: with one answering blackhole among 10 relays and no directory, a push was reported late in 26 of 200 seeds.
  With the final rule it is late in 39 of 400, and without the fix in 36 (known-7: the link test draws its relays at random).
  Letting an unproven signal still end the count of unanswered address requests left 1 reset in 400 seeds.
- **Cost.** Up to three small requests per second in an outage, and one round trip before a lone relay shows a working link. Two colluding relays, or a window's only relay, can still hide an outage.
- **Tests.** `TestIdleFlowSurvivesUplinkOutageBesideUnrequestedReceipts` failed 400 of 400 seeds, and now none of 1,000. `TestPushIsReportedIfOnlyABlackholeAnswers` fails without the nonce. `TestIdleFlowSurvivesUplinkOutageBesideColludingRelays` is marked as a known bug. The tester's script resets 0 of 8 flows.
