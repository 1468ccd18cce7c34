# tun-13: a comment in `resolv.conf` made the gateway answer for a server

- **Found by** the TUN tester. `dig @SERVER` got the gateway's answer.
- **Cause.** Every word of the file counted as a server.
- **Fix.** Only `nameserver` lines count.
- **Test.** `TestTUNDoesNotAnswerForACommentedNameServer`.
