# known-30: the reports on users were false

- **Found by** a review of the pages in a browser.
- **Symptom.** A download of 8 Mbit/s showed as 4.9 after a minute, one sender as up to 4 sessions, and the fleet page had the tables of its previous visit.
- **Cause.** The rates were decayed sums. Sessions that a sender had replaced counted until they expired. The page fell back to its cached report without a notice.
- **Fix.** Rates are the means of the last minute. Sessions count only if their periods of use overlap. The page states the age of an old report.
- **Test.** `TestRatesAreTheMeansOfTheLastMinute`, `TestOnlyOverlappingSessionsCount`, `TestPageStatesTheAgeOfAnOldReport`.
- **Cost.** About 200 bytes per user in a gateway.
