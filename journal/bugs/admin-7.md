# admin-7: the flow log lost records silently

- **Found by** the tester of the operator's tools.
- **Symptom.** After 2 s with a full disk and a restart, a search omitted a user and reported nothing.
- **Cause.** A failed write discarded its batch, and only memory counted the loss.
- **Fix.** The batch stays queued. Beyond the queue's limit, one record marks the period of the loss, and the search prints it.
- **Test.** `TestRecordsOutlastAnUnwritableDiskAndTheirLossIsMarked`.
- **Cost.** None.
- **Limit.** A gateway that exits while its disk is still full can store neither the records nor the mark.
