# field-10: a slow DNS query over TCP blocked the later ones

- **Found by** the field tester. The fourth query was answered after 24 s.
- **Cause.** Queries were answered one at a time.
- **Fix.** Up to 256 per connection run at once, and are answered in any order, as RFC 7766 allows.
- **Test.** `TestTUNAnswersBeforeUnansweredQueriesTimeOut`.
