package system

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// register is the one that all expressions use.
const register = 1

var (
	firewallTable   = &nftables.Table{Name: "lirra", Family: nftables.TableFamilyINet}
	bypassMarkBytes = binary.NativeEndian.AppendUint32(nil, bypassMark)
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

// installFirewall replaces the table atomically. Routes alone do not stop a socket that is bound to an interface.
func installFirewall(local []netip.Prefix) error {
	batch := startTableRemoval()
	batch.AddTable(firewallTable)
	chain := batch.AddChain(&nftables.Chain{Table: firewallTable, Name: "output", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter})
	addRule := func(match expressions, actions ...expr.Any) {
		batch.AddRule(&nftables.Rule{Table: firewallTable, Chain: chain, Exprs: append(match, actions...)})
	}
	accept, reject := &expr.Verdict{Kind: expr.VerdictAccept}, &expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_ADMIN_PROHIBITED}
	addRule(matchMeta(expr.MetaKeyMARK, bypassMarkBytes...), accept)
	for _, name := range []string{deviceName, "lo"} {
		addRule(matchMeta(expr.MetaKeyOIFNAME, []byte(name+"\x00")...), accept)
	}
	for _, port := range resolverPorts {
		addRule(matchPort(unix.IPPROTO_UDP, port), reject)
		addRule(matchPort(unix.IPPROTO_TCP, port), reject)
	}
	for _, prefix := range local {
		addRule(matchDestination(prefix), accept)
	}
	addRule(nil, reject)

	// A strict reverse path filter would expect the relays' packets on the TUN device, unless they have the mark too.
	if hasStrictReversePathFilter() {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/all/src_valid_mark", []byte("1"), 0); err != nil {
			return fmt.Errorf("rp_filter=1 requires src_valid_mark=1: %w", err)
		}
		chain = batch.AddChain(&nftables.Chain{Table: firewallTable, Name: "prerouting", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw})
		isLocal := matchValue(binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL), &expr.Fib{Register: register, FlagDADDR: true, ResultADDRTYPE: true})
		addRule(matchMeta(expr.MetaKeyIIFNAME, []byte(deviceName+"\x00")...), accept)
		addRule(isLocal, &expr.Immediate{Register: register, Data: bypassMarkBytes}, &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register})
	}
	if err := batch.Flush(); err != nil {
		return fmt.Errorf("install the nftables table %s: %w", firewallTable.Name, err)
	}
	return nil
}

func hasStrictReversePathFilter() bool {
	paths, _ := filepath.Glob("/proc/sys/net/ipv4/conf/*/rp_filter") // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		value, _ := os.ReadFile(path)
		return string(value) == "1\n"
	})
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
