# known-37: a NAT test failed now and then

- **Found by** CI. `TestSenderBehindSymmetricNATUsesPublicRelay` saw bytes through the cone relay.
- **Cause.** The test was older than traversal, which may reach that relay at any time.
- **Fix.** The relay's router drops the traversal's probes. The assertion stays, and the test also requires that the public relay forwarded the download.
- **Test.** `TestSymmetricUserTraversesToConeRelays` covers the traversal.
