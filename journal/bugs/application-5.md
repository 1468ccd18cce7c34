# application-5: a first start without a link recovered up to 33 s late

- **Found by** the application tester.
- **Cause.** The download of the first manifest backed off for up to 45 s, and a refused flow did not end that wait.
- **Fix.** It does, within 0.5 s, if the sender has no manifest. Only a directory's refusal keeps its backoff.
- **Test.** `TestRefusedFlowEndsTheBackoffOfAFirstDownloadWithoutALink`.
- **Cost.** Up to two connection attempts per second and directory while flows are refused.
