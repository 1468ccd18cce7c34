# operator-8: removing the fourth directory left two disjoint quorums

- **Found by** the operator tester.
- **Symptom.** `publish` succeeded on 2 of 3 directories, and the other 2 of the earlier 4 confirmed a gateway that served the revoked user.
- **Cause.** Half of one list and a majority of the next need not intersect.
- **Fix.** A gateway needs more than half. Majorities of lists that differ by one entry always intersect.
- **Test.** `TestHalfOfAnEarlierDirectoryListConfirmsNoGateway`.
- **Cost.** A gateway's start needs 2 of 2, or 3 of 4, directories.
- **Rejected.** If `publish` needed a majority of both lists, a dead directory of two could never be removed.
