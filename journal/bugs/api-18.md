# api-18: a change from a daily to a monthly cap lost the month's earlier days

The API tester restarted a relay with another period, and 4.25 MB of usage became 12 kB.

**Cause.** The file had the counts of one period length and did not name it, so the last day's count became the month's. The opposite change gave a day the whole month's count.

**Fix.** The ledger always counts by day and by month. The file keeps version 1 and its old fields, and adds `period` and `alternate`. For an older file, a month is the sum of its recorded periods, of which there are at most five.

**Tests.** `TestChangeOfPeriodKeepsBothCounts`, `TestSecondReleaseFileGivesAllItsDaysToTheMonth`.

**Cost.** One more write per day with a monthly cap.
