# leads-6: the size limit deleted the whole flow log

- **Found by** the tester of the leads.
- **Symptom.** A burst of records took the log from 15.7 MB to 0 bytes.
- **Cause.** Files rotated only by time, and the limit also removed the current one.
- **Fix.** A file also ends at a twentieth of the limit. The script's log keeps 15.5 of 16 MB.
- **Test.** `TestBurstAboveTheSizeLimitKeepsItsNewestRecords`.
- **Cost.** A file's name can have a fraction of a second.
