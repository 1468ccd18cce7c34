# adapter-6: traffic left beside `--tun` after a firewall's reload, and during a service's restart

## A firewall's reload

- **Found by** the tester of clients. `nft flush ruleset` removed the table, and only nftables stops a socket that is bound to an interface: after a failed route lookup, Linux takes its destination for a neighbor.
- **First fix.** A query in the 2 s without the rules created a connection tracking entry without the redirection, and each later query renewed it. The sender deletes such entries when it restores the redirection. Deleting them at every installation would lose answers whenever another program changes its own rules.
- **Second fix.** The filter is also in a table with the flag `owner`, which `nft_flush` skips (read in Linux 6.12, run on 7.3).

| Option | Why not |
|---|---|
| Repair on a netlink notification | Shortens the gap, but leaves one, and a paused sender leaves it open |
| One table with `owner` | The kernel deletes it when the sender crashes |
| One table with `owner` and `persist` | Needs Linux 6.9, and the two tables would remain as a fallback |

**Cost.** Each packet passes the filter twice. A saved ruleset that contains the owned table cannot be loaded while the sender runs.
**Limit.** Without a process there is no owner, so a reload after a crash still removes the filter. The routing rules then block all sockets except bound ones.

## A service's restart

A service manager sends SIGTERM for a stop and for a restart, and the sender unblocked the traffic on it. A service now unblocks only on SIGINT. Its unit sets `KillSignal=SIGINT` and
`RestartKillSignal=SIGTERM`, so systemd tells the two apart; under other managers a stop stays blocked until `uninstall`.
`install` must stop and start the service, whose old program may be an earlier release, so it holds an owned table of its own meanwhile.

Keeping the block on every stop was rejected: `systemctl stop` would leave the machine offline. systemd's choice of the signal was read in its `service.c`, and is tested only with a mock.

## Tests

`TestTUNRedirectsASocketThatSentAQueryWithoutTheRules`, `TestTUNBlocksABoundQueryWhileItsRulesAreMissing`, `TestTUNKeepsItsFilterThroughAFirewallReload`, `TestTUNServiceBlocksTrafficUntilItIsStoppedOrRemoved`.
