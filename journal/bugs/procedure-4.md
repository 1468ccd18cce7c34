# procedure-4: a search of the flow log hid the records that a full disk kept out

- **Found by** the tester of the operator's procedures. With a full disk, and after a restart, `lirra gateway flows` listed neither a connection nor a loss.
- **Cause.** Only the gateway's memory knew of the waiting records, and a stop discarded them.
- **Fix.** An enabled log allocates the 256 bytes of `flows/unwritten`. After a failed write it overwrites them with the period of the waiting records, which needs no free space.
  A search reports that period as lost, and the next process moves it into the log.
- **Test.** `TestSearchReportsUnwrittenRecords`.

## A disk that takes no write at all

- **Symptom.** That write fails too on a read-only or a full copy-on-write file system, and on a disk that was full before the upgrade. A crash also lost its last second unreported.
- **Cause.** The report of a loss needed a write after the loss.
- **Fix.** The file also holds the time of the last write, and a search lists any period after it as possibly lost. The next process moves that period into the log.
  Without the file, the period starts with the last segment.
- **Same mistake.** A search ignored the stored period if the log had no record (runbook-4), and an empty segment could hide an earlier mark.
- **Rejected.** Clearing that time at a clean stop: a process whose disk is read-only from its start would again leave no trace.
- **Test.** `TestSearchReportsAPeriodWithoutWrites`, `TestSearchReportsALossBeforeTheFirstRecord`. Real processes showed the bug on a read-only mount and on a disk that was full at the upgrade, and no longer do.
- **Cost.** One unsynced write of 256 bytes per second while the log is on. Each restart is listed too, because no file can tell it from such a loss.
