# host-3: under inetd, `cat | lirra connect` passes on no EOF (open)

- **Found by** the tester of [application-2's fix](application-2.md). `eb34efd` does the same.
- **Cause.** The filter and the shell hold the client's socket open, and the filter waits for the client's own EOF.
- **Why it stays.** Only a shutdown gives EOF there, and that is what caused application-2. The command cannot know whether its caller will write to the socket after it. Lost output is worse than this wait.
- **Test.** `TestConnectOutputEndsWhileAFilterHoldsItsSocket`, marked as expected to fail.
