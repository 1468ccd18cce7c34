# tooling-11: a relay forgot its network after an offline first start

- **Found by** the tooling tester.
- **Symptom.** The next `lirra relay` asked for the network string.
- **Cause.** The downloaded manifest was the only record of the network.
- **Fix.** `settings.json` holds the string, and a start without a manifest uses it.
- **Test.** `TestStartWithoutAManifestUsesTheStoredNetworkString`.
- **Cost.** One optional field.
