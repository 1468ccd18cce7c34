# field-13: a DNS query with a UTF-8 label asked for another name

Found by the field tester. With `--tun`, a TXT query for such a name got NXDOMAIN, because the name server received its `xn--` form.

**Cause.** Every flow's host was converted as a browser converts a URL's.

**Fix.** The name of a DNS query is not converted.

**Tests.** `TestNameOfADNSQueryIsNotConverted`.
