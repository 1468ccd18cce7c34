# core-4: an upload returns to policed UDP (open)

- **Found by** the core tester. 4 to 7 of 15 users stayed at the policed rate after a trial in which TCP was far faster.
- **Cause.** The trial took the offered bytes for the rate of UDP.
- **Fix.** In part: that rate excludes the share that the relays' receipts lack. 1, 3, 3 and 1 of 15 users still stay. A receipt does not name its request, so after a lost request it is matched with an earlier count, which hides most of the loss.
- **Test.** `TestPolicedUploadStaysOnTCP`. `TestPolicedUploadStaysOnTCPDespiteLostReceipts` is expected to fail.
- **Failed attempt.** Omitting the samples that include bytes sent over TCP: 0, 2, 3 and 0 of 15, which is within the runs' range.
