# exchange-4: TCP lost its second trial

- **Found by** the second tester of the fixes to the connectors. After about 70 s, 3 to 12 of 12 users returned to policed UDP, although TCP was 6.7 times as fast.
- **Cause.** The check of UDP before that trial slows the session, which needed more than the 8 s of the trial to recover.
- **Fix.** The rate that TCP reached since the last result counts too. 2 of 48 users then ended slow; they were not traced.
- **Test.** `TestSlowedUploadReturnsToTCPAfterTheNextCheckOfUDP`.
- **Cost.** A sender that has moved to a slow, lossy link can stay on TCP for one more period.
