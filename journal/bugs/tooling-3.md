# tooling-3: `invite --reissue` of a name without a record was silent

- **Found by** the tooling tester.
- **Symptom.** With another spelling, or on another machine, the output was that of a real replacement, and the previous invitation stayed valid.
- **Cause.** The command accepts such names, because a restored backup may lack their records.
- **Fix.** It refuses a name that differs only in case from a user with a valid invitation. For any other name without a record, it says what stays valid.
- **Limit.** Such a name may be a new user, a lost record or another machine's user. The state is the same in all three cases, and only the other machine's key derives that user's ID.
  Refusing it would break the first two, and the repetition of a command whose output was lost.
- **Same mistake.** A header row in a list of names became a user. `invite` refuses the usual titles in the first row.
- **Test.** `TestReissueRefusesAnotherSpellingOfARecordedName`, `TestReissueNamesUsersWithoutARecord`, `TestInviteRefusesAHeaderRow`.
- **Cost.** A reissue reads `users.json` twice.
