# closing-5: a request in several writes reached the previous origin

- **Found by** the tester of the fixes to the connectors. After an early success, a client omitted its body and wrote `GET ` before the rest of its next request. [connector-2's fix](connector-2.md) had caused it.
- **Cause.** Only the first read was examined.
- **Fix.** Each part of the first KiB is, before it is forwarded. That origin can get the method. Waiting for the whole line would stall a streamed body.
- **Test.** `TestSplitRequestAfterAnEarlySuccessReachesNoOrigin`.
