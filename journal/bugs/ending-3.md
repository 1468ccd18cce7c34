# ending-3: complete output was discarded after a failed write

Found by the tester of the fixes to flow endings. An origin wrote 200 kB and closed. A steady reader of `lirra connect` that wrote acknowledgments got under half. The fix of client-1 had caused this.

**Cause.** Its timeout started at every failed write, also if the origin's bytes and EOF had all arrived.

**Fix.** In that case, `lirra connect` and plain HTTP discard input, so that the client cannot be blocked, and wait for the reader. The timeout starts only after 64 KiB or 7 s of such input.

**Tests.** `TestCompleteOutputSurvivesFailedInput`.
