# tun-4: a dot in an SOA mailbox turned negative answers into SERVFAIL after 8 s

**Found by** the TUN tester, with a zone whose contact is `dns.admin@zone.example`.

**Cause.** `dnsmessage` rejects a label that contains a dot, at the gateway and at the sender. The gateway then ignored the response.

**Fix.** Both use the codec of `github.com/miekg/dns`. The retry logic stays ours, because `net.Resolver` reports neither TTLs nor arbitrary records.

The first version had a bug of its own, which the device tester found (device-8): that library's `Unpack` and `Pack` change a CAA or URI value with a backslash.
`dnsrecord.UnpackMessage` now decodes only the types with addresses or compressed names, and keeps the bytes of all others.

**Tests.** `TestClientResolvesDespiteFaultyServers`, `TestAnswersAreTheNameServersWithoutDeniedRecords`, `TestRecordDataSurvivesUnpackAndPack`, `TestTUNResolvesNamesWithAnyBytesInALabel`.
