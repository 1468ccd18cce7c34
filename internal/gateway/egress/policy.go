package egress

import (
	"net"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const smtpPort = 25

// windowsServicePorts are those of RPC, NetBIOS and SMB. Worms scan them, and hosting providers treat that as an infection.
var windowsServicePorts = []uint16{135, 137, 138, 139, 445}

// policy decides which destinations a gateway may reach. It is safe for concurrent use, and never blocks.
type policy struct {
	allowedPrefixes []netip.Prefix
	getManifest     func() *identity.Manifest
	operator        *operatorAddresses
}

func newPolicy(config Config, listInterfaceAddresses func() ([]net.Addr, error)) *policy {
	result := &policy{config.Allow, config.GetManifest, newOperatorAddresses(config, listInterfaceAddresses)}
	if empty := new(identity.Manifest); config.GetManifest == nil {
		result.getManifest = func() *identity.Manifest { return empty }
	}
	return result
}

func (p *policy) isNameDenied(name string) bool { return p.getManifest().Policy.IsDomainDenied(name) }

func (p *policy) isAddressListed(address netip.Addr) bool {
	denials := &p.getManifest().Policy
	return denials.IsAddressDenied(address) || denials.IsAddressDenied(wire.TranslateAddress(address))
}

// isListed reports whether the deny list has host, or the address or the port of destination.
func (p *policy) isListed(host string, destination netip.AddrPort) bool {
	return p.isNameDenied(host) || p.isAddressListed(destination.Addr()) || p.getManifest().Policy.IsPortDenied(destination.Port())
}

// isAddressAllowed is isAllowed for a port without restrictions.
func (p *policy) isAddressAllowed(address netip.Addr) bool {
	if address = address.Unmap(); address.IsUnspecified() || address.Zone() != "" || p.isAddressListed(address) {
		return false
	}
	translated := wire.TranslateAddress(address)
	return containsAddress(p.allowedPrefixes, address) || wire.IsPublicAddress(translated) && !p.operator.contains(p.getManifest(), translated)
}

func (p *policy) isAllowed(destination netip.AddrPort) bool {
	address, port := destination.Addr().Unmap(), destination.Port()
	return port != 0 && port != smtpPort && !p.getManifest().Policy.IsPortDenied(port) && p.isAddressAllowed(address) &&
		(!slices.Contains(windowsServicePorts, port) || containsAddress(p.allowedPrefixes, address))
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
