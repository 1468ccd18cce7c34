# HTTPS requests to an origin without a close alert are listed as broken

ID: record-2, the part of [proxy-17](proxy-17.md) that [ending-6's fix](ending-6.md) brought back. The tester of clients' records found it. **Open.**

**Symptom.** 20 of 20 complete curl requests counted as broken, as at `eb34efd`. The TLS 1.3 origin closed without the alert that the protocol requires.

**Cause.** The client's alert is undelivered, and on the wire equals a lost message of two bytes.

**Why it stays.** We built both rules, and each fails one of the two finds. The delay before the record would separate their two scripts, but would hide a program's immediate answer.
A false report is the smaller harm than a silent loss.

**Test.** `TestAlertToATLS13OriginThatSentNoneIsNoLoss`, marked as a known failure.
