# ci-1: two tests selected the same port

- **Found by** CI. A gateway of `TestErrorsNameTheirCause` failed once with "address already in use".
- **Cause.** Probably a second selection: nothing held a port between its selection and the node's start. The other owner of the port was not identified.
- **Fix.** The selection reserves each port for a minute. That also applies to concurrent `lirra up` commands.
- **Test.** `TestSeparateSelectionsShareNoPort`.
