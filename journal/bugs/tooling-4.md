# tooling-4: `1M` meant one minute

- **Found by** the tooling tester.
- **Symptom.** `set-flow-log 1M` deleted the flow log, and `--expires 1M` gave an invitation for a minute.
- **Cause.** The duration parser ignores case.
- **Fix.** Where days are accepted, a number with only the unit `M` is refused. `1m` stays a minute, as documented.
- **Test.** `TestMonthsAreNotReadAsMinutes`.
- **Cost.** A script that wrote minutes as `10M` must change.
