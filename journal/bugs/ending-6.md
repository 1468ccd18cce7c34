# A TLS 1.3 message of two bytes was taken for an alert

ID: ending-6, a regression of [proxy-17's fix](proxy-17.md). The tester of flow endings found it.

**Symptom.** A client sent two bytes to an origin that had closed. The loss was not logged, and `lirra connect` exited with 0.

**Cause.** TLS 1.3 encrypts a record's type, so both records have the same header and size.

**Fix.** Such a record is excused only if the origin's stream can have ended with an alert too, which told the application of the close.

**Limit.** No proxy can tell the two records apart. With OpenSSL, the bytes `ok` and the close alert each gave 24 bytes that start with `17 03 03 00 13`, and the rest is ciphertext.
Two bytes after an origin's own alert are therefore not reported, and an alert to a TLS 1.3 origin that closed without one is [listed as a loss](record-2.md).
Reporting both would list every ordinary HTTPS close as broken. The unreported case needs a client that writes exactly two bytes to a closed origin and then sends no alert of its own, and the origin's alert tells it of the close.

**Test.** `TestOnlyATLSAlertMayBeLostWithoutAReport`. A test that was marked as a known failure gave the input of its first row and expected the opposite result, so it could never pass, and was deleted.
