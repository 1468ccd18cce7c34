# host-1: the DNS redirection outlived the sender

- **Found by** the tester of [application-3's fix](application-3.md). A cache with one upstream socket got no answer after the sender's stop or restart, for as long as it kept asking.
- **Cause.** Connection tracking stores the redirection's port per socket.
- **Fix.** The entries of UDP queries are deleted when that port changes and when the rules are removed.
- **Cost.** A query that the machine translates for a container at that instant must be repeated.
- **Test.** `TestTUNRedirectsASocketOnlyWhileItRuns`.
