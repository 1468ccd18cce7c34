# operator-16, upgrade-2: a gateway with a new key or address got no relays

- **Found by** the operator tester and the upgrade tester.
- **Symptom.** It was ready with an empty cell until the relays' next poll, after 10 minutes.
- **Cause.** A redirected relay fetched the manifest only for an unknown ID, and an update keeps the ID.
- **Fix.** It also fetches it if the target does not answer while another gateway does, and follows the redirect again with the new manifest.
- **Test.** `TestRedirectToAnUpdatedGatewayIsRepeatedWithTheNewManifest`.
- **Cost.** One small directory request per relay that is redirected to a dead gateway.
