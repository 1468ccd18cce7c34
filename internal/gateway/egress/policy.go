package egress

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	smtpPort = 25
	// interfaceRefreshInterval is the maximum age of the list of interface addresses.
	interfaceRefreshInterval = 10 * time.Second
)

var (
	globalIPv6Prefix = netip.MustParsePrefix("2000::/3")
	// nat64Prefix embeds an IPv4 address in its last 32 bits.
	nat64Prefix    = netip.MustParsePrefix("64:ff9b::/96")
	deniedPrefixes = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),        // this network
		netip.MustParsePrefix("100.64.0.0/10"),    // carrier-grade NAT
		netip.MustParsePrefix("168.63.129.16/32"), // Azure's host services
		netip.MustParsePrefix("192.0.0.0/24"),     // protocol assignments
		netip.MustParsePrefix("198.18.0.0/15"),    // benchmark networks
		netip.MustParsePrefix("240.0.0.0/4"),      // reserved
		netip.MustParsePrefix("2001::/32"),        // Teredo tunnels to any IPv4 address
		netip.MustParsePrefix("2002::/16"),        // 6to4 tunnels to any IPv4 address
	}
)

// windowsServicePorts are those of RPC, NetBIOS and SMB. Worms scan them, and hosting providers treat that as an infection.
var windowsServicePorts = []uint16{135, 137, 138, 139, 445}

// policy decides which destinations a gateway may reach. It is safe for concurrent use, and never blocks.
type policy struct {
	allowedPrefixes        []netip.Prefix
	sources                []netip.Addr
	getManifest            func() *identity.Manifest
	listInterfaceAddresses func() ([]net.Addr, error)
	logger                 *slog.Logger

	// mutex guards the fields below it.
	mutex              sync.Mutex
	interfaceAddresses []netip.Addr
	refreshTime        time.Time
	// nodeAddresses holds those of the gateways and directories of indexedManifest.
	nodeAddresses   map[netip.Addr]bool
	indexedManifest *identity.Manifest
}

func newPolicy(config Config, listInterfaceAddresses func() ([]net.Addr, error)) *policy {
	result := &policy{allowedPrefixes: config.Allow, getManifest: config.GetManifest, listInterfaceAddresses: listInterfaceAddresses, logger: config.Logger, refreshTime: time.Now()}
	if empty := new(identity.Manifest); config.GetManifest == nil {
		result.getManifest = func() *identity.Manifest { return empty }
	}
	for _, address := range config.Sources {
		result.sources = append(result.sources, address.Unmap())
	}
	result.refreshInterfaceAddresses()
	return result
}

func (p *policy) isNameDenied(name string) bool { return p.getManifest().Policy.IsDomainDenied(name) }

func (p *policy) isAllowed(destination netip.AddrPort) bool {
	address, port, manifest := destination.Addr().Unmap(), destination.Port(), p.getManifest()
	translated := address
	if nat64Prefix.Contains(address) {
		translated = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	switch denials := &manifest.Policy; {
	case port == 0 || port == smtpPort || address.IsUnspecified() || address.Zone() != "",
		denials.IsPortDenied(port) || denials.IsAddressDenied(address) || denials.IsAddressDenied(translated):
		return false
	case containsAddress(p.allowedPrefixes, address):
		return true
	default:
		return isPublic(translated) && !slices.Contains(windowsServicePorts, port) && !p.isOperatorAddress(manifest, translated)
	}
}

func isPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !containsAddress(deniedPrefixes, address) &&
		(address.Is4() || globalIPv6Prefix.Contains(address))
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// isOperatorAddress includes the other nodes, whose firewalls may trust this gateway's address.
func (p *policy) isOperatorAddress(manifest *identity.Manifest, address netip.Addr) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.refreshTime) > interfaceRefreshInterval {
		p.refreshTime = time.Now()
		go p.refreshInterfaceAddresses()
	}
	if p.indexedManifest != manifest {
		p.indexedManifest, p.nodeAddresses = manifest, indexNodeAddresses(manifest)
	}
	return p.nodeAddresses[address] || slices.Contains(p.sources, address) || slices.Contains(p.interfaceAddresses, address)
}

func indexNodeAddresses(manifest *identity.Manifest) map[netip.Addr]bool {
	var addresses []netip.AddrPort
	for _, entry := range manifest.Gateways {
		addresses = append(addresses, entry.Addresses...)
	}
	for _, entry := range manifest.Directories {
		addresses = append(addresses, entry.Addresses...)
	}
	index := make(map[netip.Addr]bool, len(addresses))
	for _, address := range addresses {
		index[address.Addr().Unmap()] = true
	}
	return index
}

// refreshInterfaceAddresses keeps the previous list on failure.
func (p *policy) refreshInterfaceAddresses() {
	entries, err := p.listInterfaceAddresses()
	if err != nil {
		p.logger.Warn("egress policy cannot list the interface addresses", "error", err)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interfaceAddresses = p.interfaceAddresses[:0]
	for _, entry := range entries {
		if prefix, err := netip.ParsePrefix(entry.String()); err == nil {
			p.interfaceAddresses = append(p.interfaceAddresses, prefix.Addr())
		}
	}
}
