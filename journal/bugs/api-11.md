# api-11: a crash of an idle relay overcounted far beyond the bound

The API tester killed an idle relay with `--rate 100Mbit` five times. It counted 500 MB for 29 kB on its link.

**Cause.** The reservation covered 4 s of the configured rate, or of 8 Mbit/s, instead of the observed peak. That peak could also be extrapolated from a millisecond.

**Fix.** The reservation follows the peak over at least a second. The configured rate applies only once a write has taken 250 ms. Five crashes now count 25 MB, which is 0.5% of the cap each.

**Test.** `TestReservationCoversOnlyObservedTrafficOnAFastDisk`.

**Cost.** With a small cap, a sudden burst can use up the allowance before the next write ends, and loses datagrams until then.
