# field-14: a reply to a datagram for a name has an IP address in its header (open)

**Found by** the field tester, with a client that accepts only replies whose header equals the destination that it sent.

**Cause.** The gateway names each reply's actual source, which RFC 1928 permits.

**Why it stays.** A header has one address, and clients disagree on it. The documentation of sing-box (`udp_disable_domain_unmapping`) names a client that cannot receive a name there, and sing-box needs an option for that reason.
A request does not show which kind its client is, and sending both forms would deliver a datagram twice. Switching would break clients that work today.

**Test.** `TestReplyHasTheRequestedName`, marked as expected to fail.
