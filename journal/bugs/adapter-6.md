# adapter-6: after a firewall's reload, a bound DNS socket stayed rejected (partly open)

- **Found by** the tester of clients.
- **Cause.** A query in the 2 s without the rules created a connection tracking entry without the redirection, and each later query renewed it. The sender deleted such entries only when its ports changed.
- **Fix.** It also deletes them when it restores the redirection. Deleting them at every installation would lose answers whenever another program changes its own rules. No cost.
- **Open.** Those first queries leave directly: only nftables stops a socket that is bound to an interface, and the other program has removed that table.
- **Tests.** `TestTUNRedirectsASocketThatSentAQueryWithoutTheRules`, and for the open part `TestTUNBlocksABoundQueryWhileItsRulesAreMissing`.
