# known-30: a relay with one user showed "6 served"

The list of known bugs has this from a browser, after a pause and a resume.

**Cause.** The relay counted attachments, and a user attaches again after each interruption.

**Fix.** It counts distinct addresses, and remembers keyed hashes of at least the last 1,024. A user on TCP counts by IP address, because each connection has another port.
A relay has no other identity of its users, so one whose address changes still counts again.

**Test.** `TestReturningSenderIsServedOnce`.

**Cost.** Up to 2,048 map entries per relay.
