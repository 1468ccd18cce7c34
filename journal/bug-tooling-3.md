# tooling-3: `invite --reissue` of a name without a record was silent

- **Found by** the tooling tester.
- **Symptom.** With another spelling, or on another machine, the output was that of a real replacement, and the previous invitation stayed valid.
- **Cause.** The command accepts such names, because a restored backup may lack their records.
- **Fix.** It names each of them, and says what stays valid. It cannot know which user was meant.
- **Test.** `TestReissueNamesUsersWithoutARecord`.
- **Cost.** A reissue reads `users.json` twice.
