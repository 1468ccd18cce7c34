package egress

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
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

// policy decides which resolved destinations a gateway may reach. It is safe for concurrent use.
type policy struct {
	allowedPrefixes        []netip.Prefix
	ownAddresses           []netip.Addr
	listInterfaceAddresses func() ([]net.Addr, error)
	logger                 *slog.Logger

	// mutex guards the fields below it.
	mutex              sync.Mutex
	interfaceAddresses []netip.Addr
	refreshTime        time.Time
}

func newPolicy(config Config) *policy {
	result := &policy{allowedPrefixes: config.Allow, listInterfaceAddresses: net.InterfaceAddrs, logger: config.Logger}
	for _, address := range slices.Concat(config.OwnAddresses, config.Sources) {
		result.ownAddresses = append(result.ownAddresses, address.Unmap())
	}
	return result
}

func (p *policy) isAllowed(destination netip.AddrPort) bool {
	address := destination.Addr().Unmap()
	if destination.Port() == 0 || destination.Port() == smtpPort || address.IsUnspecified() || address.Zone() != "" {
		return false
	}
	if containsAddress(p.allowedPrefixes, address) {
		return true
	}
	if nat64Prefix.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	return isPublic(address) && !p.isOwnAddress(address)
}

func isPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !containsAddress(deniedPrefixes, address) &&
		(address.Is4() || globalIPv6Prefix.Contains(address))
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

func (p *policy) isOwnAddress(address netip.Addr) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.refreshTime) > interfaceRefreshInterval {
		p.refreshInterfaceAddresses()
	}
	return slices.Contains(p.ownAddresses, address) || slices.Contains(p.interfaceAddresses, address)
}

// refreshInterfaceAddresses keeps the previous list on failure.
func (p *policy) refreshInterfaceAddresses() {
	p.refreshTime = time.Now()
	entries, err := p.listInterfaceAddresses()
	if err != nil {
		p.logger.Warn("egress policy cannot list the interface addresses", "error", err)
		return
	}
	p.interfaceAddresses = p.interfaceAddresses[:0]
	for _, entry := range entries {
		if prefix, err := netip.ParsePrefix(entry.String()); err == nil {
			p.interfaceAddresses = append(p.interfaceAddresses, prefix.Addr())
		}
	}
}
