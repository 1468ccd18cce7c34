package system

import (
	"fmt"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

const (
	guardTableName   = "lirra_guard"
	installTableName = "lirra_install"
)

// guard is a copy of the firewall's filter chains in a table that this process owns. No other program can change such
// a table, and "flush ruleset" skips it. The kernel deletes it with its owner's socket, so it cannot replace the firewall.
type guard struct{ owner *nftables.Conn }

// installRules replaces the table's rules atomically. It has no effect before Linux 5.12, which has no owned tables.
func (g *guard) installRules(tableName string, config firewallConfig) (err error) {
	if g.owner == nil {
		if g.owner, err = nftables.New(nftables.AsLasting()); err != nil {
			return fmt.Errorf("open a socket for the nftables table %s: %w", tableName, err)
		}
	}
	table := g.owner.AddTable(&nftables.Table{Name: tableName, Family: firewallTable.Family, Flags: nftables.TableFlagOwner})
	if err = g.owner.Flush(); err == nil {
		g.owner.FlushTable(table)
		addFilterChains(g.owner, table, config)
		err = g.owner.Flush()
	} else {
		err = ignoreErrors(err, unix.EINVAL)
	}
	if err != nil {
		return fmt.Errorf("install the nftables table %s: %w", tableName, err)
	}
	return nil
}

func (g *guard) removeRules() {
	if g.owner != nil {
		_ = g.owner.CloseLasting() // The descriptor is closed even on an error.
		g.owner = nil
	}
}

// HoldBlock blocks the traffic outside the tunnel until release or the end of this process, even if the sender stops meanwhile.
func HoldBlock() (release func(), err error) {
	var g guard
	if err := g.installRules(installTableName, firewallConfig{localPrefixes: listLocalPrefixes(), bridgeNames: listBridgeNames()}); err != nil {
		g.removeRules()
		return nil, err
	}
	return g.removeRules, nil
}
