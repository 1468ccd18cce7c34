# core-4: an upload returned to policed UDP

- **Found by** the core tester. 4 to 7 of 15 users stayed at the policed rate after a trial in which TCP was far faster.
- **Cause.** The trial took the highest half second of offered bytes for the rate of UDP. One lost burst of 245 kB/s so outranked TCP on a link of 125 kB/s.
- **Fix.** Sent bytes count with a moving average, times the share that the relays' receipts confirm. That share no longer depends on matching a receipt with its request.
  9 of 360 users in 24 runs still stayed slow for over 35 s, against 9 of 75 with only a share that depended on that matching. In the two traced cases the session itself
  stayed slow during the trial, which is record-4. On slow links without a policer, TCP won for 11 of 48 users, against 13 of 48.
- **Tests.** `TestPolicedUploadStaysOnTCPDespiteALostBurst`, `TestLostReceiptRequestHidesNoLostBytes`.
- **Wrong guess.** Lost receipt requests were taken for the main cause. Their test failed for another reason too: its relay sent nothing over TCP, so the sender left it.
- **Failed attempts.** Discarding the samples while any relay uses TCP prevented trials, and reset flows: 16 of 60 users stayed slow. A mean over the whole trial counted its slow start: 10 of 135.
