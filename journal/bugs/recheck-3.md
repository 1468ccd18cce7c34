# recheck-3, recheck-4, restore-1, restore-2: a reset or a late EOF after a complete response

Found by the tester who checked the last fixes, after that of record-1. A slow reader of `GET https://` with `Connection: close` got a reset instead of EOF (recheck-3).
After a reader's pause, EOF followed the last byte by up to 1 s (recheck-4).

**Cause.** The proxy sent a TLS alert to an origin that had closed, and took the reset for a lost request. It polled for acknowledgments at intervals that doubled up to 2 s.

**Fix.** With TLS, a reset after the complete last exchange counts as EOF, and the alert does not count as a request's bytes. The interval is 2% of the time waited, at most 250 ms.

**Tests.** `TestResetAfterTheLastExchangeIsEOFOnlyWithTLS`, `TestOriginThatAnnouncesItsCloseGetsEOF`. The delay has no test, because that would assert a wall time.

**Failed attempts.** Excluding the alert alone left 2 of 96 responses failing. We then withheld the EOF from an origin that announces its close.
The restore tester showed that 104 of 300 responses of other origins still ended with a reset (restore-1), and that some clients now waited for EOF without a limit (restore-2).
