//go:build linux

package lab

import (
	"errors"
	"fmt"
	"net/netip"

	"lirra.example/lirra/internal/testing/audit"
)

// The NAT types, as nftables statements. Both filter by address and port.
const (
	noNAT        = ""
	coneNAT      = "masquerade"
	symmetricNAT = "masquerade fully-random"
)

// natTypes repeats over the nodes of a role. A sender behind a symmetric NAT can use only
// public relays, and every cell of 9 relays has at least 3.
var natTypes = map[audit.Role][]string{
	audit.RoleSender: {coneNAT, symmetricNAT, noNAT},
	audit.RoleRelay:  {coneNAT, noNAT, noNAT, coneNAT, noNAT, noNAT, symmetricNAT, noNAT, noNAT},
}

func (n *node) getNATType() string {
	if types := natTypes[n.role]; n.lab.HasNAT && types != nil {
		return types[n.index%len(types)]
	}
	return noNAT
}

// getPublicNamespace returns the namespace that has the address ip: the NAT's, or else the node's own.
func (n *node) getPublicNamespace() string {
	if n.getNATType() == noNAT {
		return n.getNamespace()
	}
	return n.getNamespace() + "-nat"
}

// createNamespace links a new namespace to the router, through the node's NAT if it has one.
func (n *node) createNamespace() error {
	public, addLink := n.getPublicNamespace(), addVeth
	if n.lab.HasSlowLinks && n.role == audit.RoleSender {
		addLink = addSlowLink
	}
	if err := addLinkedNamespace(n.lab.router, public, n.getName(), n.ip, addLink); err != nil || n.getNATType() == noNAT {
		return err
	}
	// An accepted unsolicited packet would leave a conntrack entry, which changes the port of the next mapping.
	_, err := runCommand("ip", "netns", "exec", public, "nft", fmt.Sprintf(`table ip nat {
		chain postrouting { type nat hook postrouting priority srcnat; oifname wan %s; }
		chain input { type filter hook input priority filter; iifname wan drop; }; }`, n.getNATType()))
	return errors.Join(err, enableForwarding(public), addLinkedNamespace(public, n.getNamespace(), "lan", netip.MustParseAddr("192.168.1.2"), addVeth))
}

// addLinkedNamespace creates child with address ip. Its default route is the address before ip, on device in parent.
func addLinkedNamespace(parent, child, device string, ip netip.Addr, addLink func(parent, child, device string) error) error {
	if _, err := runCommand("ip", "netns", "add", child); err != nil {
		return err
	}
	if err := addLink(parent, child, device); err != nil {
		return err
	}
	_, err := runCommand("sh", "-ec", `ip -n $1 link set $3 up
		ip -n $1 address add $4/24 dev $3
		printf 'link set lo up\nlink set wan up\naddress add %s/24 dev wan\nroute add default via %s\n' $5 $4 | ip -n $2 -batch -`,
		"sh", parent, child, device, ip.Prev().String(), ip.String())
	return err
}

// addVeth joins device in the namespace parent to the device "wan" in child.
func addVeth(parent, child, device string) error {
	_, err := runCommand("ip", "-n", parent, "link", "add", device, "type", "veth", "peer", "name", "wan", "netns", child)
	return err
}

func enableForwarding(namespace string) error {
	_, err := runCommand("ip", "netns", "exec", namespace, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
	return err
}

// changeAddress switches between ip and the next address. Packets to the previous one are lost.
// A node behind a NAT keeps its own address, so it gets no local sign of the change.
func (n *node) changeAddress() error {
	address := n.ip
	if n.hasAlternateAddress = !n.hasAlternateAddress; n.hasAlternateAddress {
		address = address.Next()
	}
	_, err := runCommand("sh", "-ec", `printf 'address flush dev wan\naddress add %s/24 dev wan\nroute add default via %s\n' $2 $3 | ip -n $1 -batch -`,
		"sh", n.getPublicNamespace(), address.String(), n.ip.Prev().String())
	return err
}

// flushNAT deletes all mappings of the node's NAT, as a restart of that NAT does.
func (n *node) flushNAT() (err error) {
	if n.getNATType() != noNAT {
		_, err = runCommand("ip", "netns", "exec", n.getPublicNamespace(), "conntrack", "--flush")
	}
	return err
}
