package wire

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
)

// MaxHostLength is the longest host name or address literal in a Target.
const MaxHostLength = 255

// Network selects what a flow carries.
type Network uint8

// The networks.
const (
	// NetworkTCP is a TCP connection to Host and Port.
	NetworkTCP Network = iota
	// NetworkUDP is a stream of framed UDP datagrams, each with its own address.
	NetworkUDP
	// NetworkDNS is the response of the gateway's resolver to a query for the name Host and the record type Port.
	NetworkDNS
	// NetworkDirectory is one request to a directory and its response. Port is the discovery.RequestKind.
	NetworkDirectory
)

// Family is an IP address family.
type Family uint8

// The families.
const (
	FamilyAny Family = iota
	FamilyIPv4
	FamilyIPv6
)

// GetFamily returns the family of address. An IPv4-mapped address counts as IPv4.
func GetFamily(address netip.Addr) Family {
	if address.Unmap().Is4() {
		return FamilyIPv4
	}
	return FamilyIPv6
}

// Includes reports whether f is other or FamilyAny.
func (f Family) Includes(other Family) bool { return f == FamilyAny || f == other }

// Target is the origin of a flow. The gateway resolves Host.
type Target struct {
	Network Network
	// Family restricts the addresses of Host.
	Family Family
	Host   string
	Port   uint16
}

// ParseTarget parses "host:port" as a TCP target.
func ParseTarget(address string) (Target, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return Target{}, fmt.Errorf("parse target: %w", err)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Target{}, fmt.Errorf("target port %q is not a number from 1 to 65535", portText)
	}
	if host == "" || len(host) > MaxHostLength {
		return Target{}, fmt.Errorf("target host has %d bytes, expected 1 to %d", len(host), MaxHostLength)
	}
	return Target{Host: host, Port: uint16(port)}, nil
}

func (t Target) String() string { return net.JoinHostPort(t.Host, strconv.Itoa(int(t.Port))) }
