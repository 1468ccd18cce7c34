# application-6: `--max-users unlimited` was refused

- **Found by** the tester of real applications. The relay's help says that this word removes a limit.
- **Cause.** Only rates and sizes accepted it.
- **Fix.** It removes the volunteer's own limit, which leaves the one that follows from the rate.
- **Test.** `TestEveryLimitOfARelayAcceptsUnlimited`.
