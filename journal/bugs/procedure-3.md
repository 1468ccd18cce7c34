# procedure-3: a revocation took up to 45 s after the only directory got a new key

- **Found by** the procedure tester.
- **Cause.** Only `ManifestFetcher.Poll` asked a directory with an unlisted key, after its sleep of up to 45 s.
- **Fix.** A replicator that reaches no listed key asks such a directory at once, and then about every second.
- **Test.** `TestReplicatorFollowsTheReplacedKeyOfTheOnlyDirectory`.
- **Cost.** Those requests.
