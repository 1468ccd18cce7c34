# closing-2: a body that began with a word and a URL was reset

- **Found by** the tester of the fixes to the connectors. After an early status 200, `curl -T` failed for a file that began with `# https://`. [connector-2's fix](connector-2.md) had caused it.
- **Cause.** Its pattern matched far more than requests.
- **Fix.** It needs a whole request line with its version, or an uppercase method whose URL is unfinished. A body that begins like that is still reset, because nothing tells it from a request.
- **Test.** `TestEarlySuccessIsUnchangedAndItsBodyFollows`.
