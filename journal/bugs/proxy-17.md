# Successful HTTPS requests were listed as broken

IDs: proxy-17, which the proxy tester found, and known-1, the same report from `Shutdown` ([its side](api-3.md)).

**Symptom.** Each of 10 requests to an origin that closes after its response gave a warning.

**Cause.** The client answers the close with a TLS alert, which draws a reset. Those 24 bytes were undelivered.

**Fix.** A flow that a reset ends has lost nothing if its undelivered bytes are exactly one TLS alert record. TLS does not require an end to wait for that alert.

**Rejected designs.** Excusing every byte after the origin's FIN hid real losses (api-3). A size limit would hide a lost short command.

**Test.** `TestOnlyATLSAlertMayBeLostWithoutAReport`.

**Cost.** A final TLS 1.3 record with two bytes of data looks like an alert, so the rule was [narrowed](ending-6.md). An HTTP/2 frame that a closed origin never gets is still reported.
