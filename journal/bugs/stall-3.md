# stall-3: with one answering relay, a push stalls for up to 48 s without a reset

- **Found by** the tester of stalls. A regression of the fix of [trace-2](trace-2.md).
- **Symptom.** No directory answers, the gateway and 7 of 8 relays lose their link, and origins push to idle flows. At round trips of 0.9 to 2.4 s, 11 of 24 resets took over 10 s.
- **Cause.** A lone relay had to return a receipt and then a nonce. Two round trips exceeded `linkSilenceTimeout`, so the session took its link for down and stopped its timer.
- **Failed attempts.** Proof was demanded only up to a round trip of 500 ms, and the nonce's answer went to `RecordLinkRoundTrip`.
  Without loss that equalled d06a76b (174 late resets each in 8,000 runs at 0.1 to 3 s), and the script passed three times.
  But with one uplink loss of 0.5 to 2 s at a random time, 74 of 2,000 resets were late at 400 ms, against 26.
  With a limit of 250 ms, 49 of 2,000 were late at 200 ms, against 10. A second exchange always shortens the loss that a link test tolerates.
- **Fix.** The fix of trace-2 is reverted. The last case is back at 10 of 2,000. The script shows no late reset in 48.
- **Wrong guess.** Two resets after 10.1 and 10.8 s before that fix suggested bf4b6f8. The 8,000 runs above include it and show no difference.
  At d06a76b too, up to 4% of resets are late with 8 relays, because the link test draws its relays at random (known-7).
- **Cost.** trace-2 is open again.
- **Test.** `TestPushIsReportedIfOnlyABlackholeAnswers` covers round trips of 0.1 to 3 s. Before the revert it failed 10 of 10 seeds at 2.4 and at 3 s, and now none of 1,000 at any round trip.
