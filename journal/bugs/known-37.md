# known-37: a NAT test failed now and then

- **Found by** CI. `TestSenderBehindSymmetricNATUsesPublicRelay` saw bytes through the cone relay.
- **Cause.** The test was older than traversal, which may reach that relay at any time.
- **Fix.** The relay's router drops the traversal's probes. The old assertion could then no longer fail, as the device tester noted. The test requires instead that the public relay forwarded the whole download.
- **Test.** `TestSymmetricUserTraversesToConeRelays` covers the traversal.
