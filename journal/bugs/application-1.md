# application-1: Ctrl-C in sftp ended its session

- **Found by** the tester of real applications. With `nc` as the ProxyCommand, Ctrl-C cancels only the transfer.
- **Cause.** sftp starts ssh with SIGINT ignored. `lirra connect` inherited that, and subscribed to the signal anyway.
- **Fix.** It ignores SIGINT again. Nodes still stop at it: a shell ignores SIGINT in every background job, and the operator guide promises a drain at that signal.
- **Test.** `TestConnectLeavesWhatItInherits/ignored_interrupt`.
