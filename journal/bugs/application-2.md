# application-2: `lirra connect` ended its caller's output

- **Found by** the tester of real applications. A script that Node.js had started lost all output after its first `lirra connect`. `eb34efd` did not have this bug.
- **Cause.** To pass on EOF while standard input still holds the same socket, the command shut down every output socket. That acts on all processes that share it.
- **Fix.** Only a socket that is also standard input is shut down. Any other is closed, like a pipe.
- **Tests.** `TestConnectLeavesWhatItInherits/output_socket`, `TestConnectOutputEndsWhileAnotherStreamSharesIt`.
