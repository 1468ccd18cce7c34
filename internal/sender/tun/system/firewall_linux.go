package system

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
)

// register is the one that all expressions use.
const register = 1

const (
	resolverChainName = "resolver"
	sourceMarkPath    = "/proc/sys/net/ipv4/conf/all/src_valid_mark"
)

var (
	firewallTable = &nftables.Table{Name: "lirra", Family: nftables.TableFamilyINet}
	accept        = expressions{&expr.Verdict{Kind: expr.VerdictAccept}}
	reject        = expressions{&expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_ADMIN_PROHIBITED}}
)

type expressions = []expr.Any

func matchValue(value []byte, loads ...expr.Any) expressions {
	return append(loads, &expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: value})
}

func matchMeta(key expr.MetaKey, value ...byte) expressions {
	return matchValue(value, &expr.Meta{Key: key, Register: register})
}

func matchPort(protocol byte, port uint16) expressions {
	load := &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2}
	return slices.Concat(matchMeta(expr.MetaKeyL4PROTO, protocol), matchValue(binary.BigEndian.AppendUint16(nil, port), load))
}

func matchDestination(prefix netip.Prefix) expressions {
	family, offset, subnet := byte(unix.NFPROTO_IPV6), uint32(24), convertPrefix(prefix)
	if prefix.Addr().Is4() {
		family, offset = unix.NFPROTO_IPV4, 16
	}
	size := uint32(len(subnet.IP))
	return slices.Concat(matchMeta(expr.MetaKeyNFPROTO, family), matchValue(subnet.IP,
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size},
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: size, Mask: subnet.Mask, Xor: make([]byte, size)}))
}

func matchInterface(key expr.MetaKey, name string) expressions {
	return matchMeta(key, []byte(name+"\x00")...)
}

func matchMark(mark uint32) expressions {
	return matchMeta(expr.MetaKeyMARK, binary.NativeEndian.AppendUint32(nil, mark)...)
}

func setMark(mark uint32) expressions {
	return expressions{
		&expr.Immediate{Register: register, Data: binary.NativeEndian.AppendUint32(nil, mark)},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register},
	}
}

// firewallConfig holds the state of the machine that the rules depend on.
type firewallConfig struct {
	localPrefixes              []netip.Prefix
	bridgeNames                []string
	hasStrictReversePathFilter bool
	// Queries for boundServers go to redirectPorts if their sockets are bound to an interface.
	boundServers  []netip.Prefix
	redirectPorts tun.ResolverPorts
}

// firewall is the nftables table. Routes alone do not stop a socket that is bound to an interface, and can be removed.
type firewall struct {
	installed firewallConfig
	// generation is that of the kernel's ruleset after the installation. Every transaction of any program increments it.
	generation uint32
	guard      guard
}

// installRules replaces the table's rules atomically, unless neither they nor config can have changed.
func (f *firewall) installRules(config firewallConfig) error {
	if !reflect.DeepEqual(config, f.installed) {
		if err := f.guard.installRules(guardTableName, config); err != nil {
			return err
		}
	}
	batch := new(nftables.Conn)
	generation, err := batch.GetGen()
	if err != nil {
		return fmt.Errorf("read the nftables ruleset: %w", err)
	}
	if generation.ID == f.generation && reflect.DeepEqual(config, f.installed) {
		return nil
	}
	// A socket that has sent a query without the redirection keeps that state for as long as it repeats its queries.
	resolverRules, _ := batch.GetRules(firewallTable, &nftables.Chain{Name: resolverChainName}) // The chain may be missing.
	hasNewRedirection := config.redirectPorts != f.installed.redirectPorts || config.redirectPorts != (tun.ResolverPorts{}) && len(resolverRules) == 0
	batch.FlushTable(batch.AddTable(firewallTable))
	addFilterChains(batch, firewallTable, config)
	addReversePathChains(batch, config, checkSocketExpression())
	if config.redirectPorts != (tun.ResolverPorts{}) {
		addResolverChain(batch, config.boundServers, config.redirectPorts)
	}
	if err := batch.Flush(); err != nil {
		return fmt.Errorf("install the nftables table %s: %w", firewallTable.Name, err)
	}
	if hasNewRedirection {
		deleteTrackedQueries()
	}
	// In a container the file is read-only, and its runtime sets the value.
	if config.hasStrictReversePathFilter && !isSysctlOne(sourceMarkPath) {
		if err := os.WriteFile(sourceMarkPath, []byte("1"), 0); err != nil {
			return fmt.Errorf("rp_filter=1 requires src_valid_mark=1: %w", err)
		}
	}
	f.installed, f.generation = config, generation.ID+1
	return nil
}

// addChain returns the function that appends a rule to the new chain.
func addChain(batch *nftables.Conn, table *nftables.Table, name string, chainType nftables.ChainType, hook *nftables.ChainHook, priority *nftables.ChainPriority) func(...expressions) {
	chain := batch.AddChain(&nftables.Chain{Table: table, Name: name, Type: chainType, Hooknum: hook, Priority: priority})
	return func(parts ...expressions) {
		batch.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: slices.Concat(parts...)})
	}
}

// addFilterChains rejects what the machine itself, or a container or host behind it, would send outside the tunnel.
func addFilterChains(batch *nftables.Conn, table *nftables.Table, config firewallConfig) {
	addOutputRule := addChain(batch, table, "output", nftables.ChainTypeFilter, nftables.ChainHookOutput, nftables.ChainPriorityFilter)
	addOutputRule(matchMark(bypassMark), accept)
	addOutputRule(matchInterface(expr.MetaKeyOIFNAME, "lo"), accept)
	addForwardRule := addChain(batch, table, "forward", nftables.ChainTypeFilter, nftables.ChainHookForward, nftables.ChainPriorityFilter)
	addForwardRule(matchInterface(expr.MetaKeyIIFNAME, deviceName), accept)
	// With br_netfilter, the frames that a bridge switches pass this hook although the machine does not route them.
	for _, name := range config.bridgeNames {
		addForwardRule(matchInterface(expr.MetaKeyIIFNAME, name), matchInterface(expr.MetaKeyOIFNAME, name), accept)
	}
	for _, addRule := range []func(...expressions){addOutputRule, addForwardRule} {
		addRule(matchInterface(expr.MetaKeyOIFNAME, deviceName), accept)
		for _, port := range resolverPorts {
			addRule(matchPort(unix.IPPROTO_UDP, port), reject)
			addRule(matchPort(unix.IPPROTO_TCP, port), reject)
		}
		for _, prefix := range config.localPrefixes {
			addRule(matchDestination(prefix), accept)
		}
		addRule(reject)
	}
}

// addReversePathChains marks the inbound packets that a reverse path filter would expect on another interface: those for
// protected sockets, and the answers in the name of a local DNS server. The marks of all others belong to other programs.
func addReversePathChains(batch *nftables.Conn, config firewallConfig, hasSocketExpression bool) {
	addRule := addChain(batch, firewallTable, "prerouting", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, nftables.ChainPriorityRaw)
	isFromDevice := matchInterface(expr.MetaKeyIIFNAME, deviceName)
	for _, port := range resolverPorts {
		sourcePort := &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Len: 2}
		addRule(isFromDevice, matchValue(binary.BigEndian.AppendUint16(nil, port), sourcePort), setMark(tunnelMark))
	}
	addRule(isFromDevice, accept)
	if hasSocketExpression {
		addRule(matchValue(binary.NativeEndian.AppendUint32(nil, bypassMark), &expr.Socket{Key: expr.SocketKeyMark, Register: register}), setMark(bypassMark))
	} else if config.hasStrictReversePathFilter {
		addRule(matchValue(binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL), &expr.Fib{Register: register, FlagDADDR: true, ResultADDRTYPE: true}), setMark(bypassMark))
	}
	// The mark would route a container's answer back to the device.
	addChain(batch, firewallTable, "prerouting_end", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, nftables.ChainPriorityLast)(matchMark(tunnelMark), setMark(0))
}

// checkSocketExpression reports whether the kernel has CONFIG_NFT_SOCKET. Its transaction leaves the ruleset unchanged.
var checkSocketExpression = sync.OnceValue(func() bool {
	batch := new(nftables.Conn)
	table := batch.AddTable(&nftables.Table{Name: firewallTable.Name + "_probe", Family: firewallTable.Family})
	chain := batch.AddChain(&nftables.Chain{Table: table, Name: "probe"})
	batch.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: expressions{&expr.Socket{Key: expr.SocketKeyMark, Register: register}}})
	batch.DelTable(table)
	return batch.Flush() == nil
})

// addResolverChain redirects the queries for servers that no route takes to the TUN device,
// because their sockets are bound to another interface. They go to ports at their own source address.
func addResolverChain(batch *nftables.Conn, servers []netip.Prefix, ports tun.ResolverPorts) {
	const portRegister = register + 1
	addRule := addChain(batch, firewallTable, resolverChainName, nftables.ChainTypeNAT, nftables.ChainHookOutput, nftables.ChainPriorityNATDest)
	addRule(matchMark(bypassMark), accept)
	addRule(matchInterface(expr.MetaKeyOIFNAME, "lo"), accept)
	addRule(matchInterface(expr.MetaKeyOIFNAME, deviceName), accept)
	for _, server := range servers {
		family, sourceOffset := uint32(unix.NFPROTO_IPV6), uint32(8)
		if server.Addr().Is4() {
			family, sourceOffset = unix.NFPROTO_IPV4, 12
		}
		for protocol, port := range map[byte]uint16{unix.IPPROTO_UDP: ports.UDP, unix.IPPROTO_TCP: ports.TCP} {
			addRule(matchDestination(server), matchPort(protocol, tun.DNSPort), expressions{
				&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: sourceOffset, Len: uint32(len(server.Addr().AsSlice()))},
				&expr.Immediate{Register: portRegister, Data: binary.BigEndian.AppendUint16(nil, port)},
				&expr.NAT{Type: expr.NATTypeDestNAT, Family: family, RegAddrMin: register, RegProtoMin: portRegister},
			})
		}
	}
}

func listBridgeNames() (names []string) {
	links, _ := netlink.LinkList() // On an error, fewer frames bypass the filter.
	for _, link := range links {
		if link.Type() == "bridge" {
			names = append(names, link.Attrs().Name)
		}
	}
	return names
}

func hasStrictReversePathFilter() bool {
	paths, _ := filepath.Glob("/proc/sys/net/ipv4/conf/*/rp_filter") // The pattern is valid.
	return slices.ContainsFunc(paths, isSysctlOne)
}

func isSysctlOne(path string) bool {
	value, _ := os.ReadFile(path)
	return string(value) == "1\n"
}

// startTableRemoval returns a transaction that succeeds whether or not the table exists.
func startTableRemoval() *nftables.Conn {
	batch := new(nftables.Conn)
	batch.DelTable(batch.AddTable(firewallTable))
	return batch
}

func removeFirewall() error { return startTableRemoval().Flush() }

func hasFirewall() bool {
	_, err := new(nftables.Conn).ListTableOfFamily(firewallTable.Name, firewallTable.Family)
	return err == nil
}
