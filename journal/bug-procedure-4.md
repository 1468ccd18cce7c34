# procedure-4: a search of the flow log hid the records that a full disk kept out

- **Found by** the tester of the operator's procedures. With a full disk, and after a restart, `lirra gateway flows` listed neither a connection nor a loss.
- **Cause.** Only the gateway's memory knew of the waiting records, and a stop discarded them.
- **Fix.** An enabled log allocates the 256 bytes of `flows/unwritten`. After a failed write it overwrites them with the period of the waiting records, which needs no free space.
  A search reports that period as lost, and the next process moves it into the log.
- **Limit.** That write fails too on a read-only or a full copy-on-write file system, and on a disk that was full before the log's first second. Only the status of the running gateway then shows the loss.
- **Test.** `TestSearchReportsUnwrittenRecords`.
