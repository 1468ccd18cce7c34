# leads-7: after a crash, a relay neither renewed nor removed its mapping

The leads tester killed a mapped relay. The next process used the mapping until its lease ended, and left it on exit.

**Cause.** Only a filtered classification started the maintenance, and the old mapping let the probes pass.

**Fix.** `settings.json` records each lease until it is deleted. A start that finds one, or an earlier release's `mapped_port`, maintains it at once. The file's version is unchanged.

**Test.** `TestMappingIsAdoptedAfterACrashAndItsLossIsDetected`.

**Cost.** One more write at each exit. After a clean exit, a relay without `--listen` selects a new port.
