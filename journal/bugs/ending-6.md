# A TLS 1.3 message of two bytes was taken for an alert

ID: ending-6, a regression of [proxy-17's fix](proxy-17.md). The tester of flow endings found it. **Partly open.**

**Symptom.** A client sent two bytes to an origin that had closed. The loss was not logged, and `lirra connect` exited with 0.

**Cause.** TLS 1.3 encrypts a record's type, so both records have the same header and size.

**Fix.** Such a record is excused only if the origin's stream can have ended with an alert too, which told the application of the close.

**What remains.** No proxy can tell the two records apart. Two bytes after an origin's own alert are still not reported, and an alert to a TLS 1.3 origin that closed without one is [listed as a loss](record-2.md).

**Tests.** `TestOnlyATLSAlertMayBeLostWithoutAReport`, and for the open part `TestLossOfTwoBytesAfterATLS13AlertIsReported`.
