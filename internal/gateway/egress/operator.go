package egress

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// interfaceRefreshInterval is the maximum age of the list of interface addresses.
const interfaceRefreshInterval = 10 * time.Second

// ListOwnAddresses returns the public addresses of pool and of this host's interfaces.
func ListOwnAddresses(pool SourcePool) []netip.Addr {
	interfaceAddresses, _ := net.InterfaceAddrs() // Each Dialer logs this failure.
	return selectPublicAddresses(pool, interfaceAddresses)
}

func selectPublicAddresses(pool SourcePool, interfaceAddresses []net.Addr) (addresses []netip.Addr) {
	for _, address := range pool {
		addresses = append(addresses, address.Unmap())
	}
	for _, entry := range interfaceAddresses {
		addresses = append(addresses, parsePrefix(entry).Addr()) // The zero address is not public.
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.DeleteFunc(slices.Compact(addresses), func(address netip.Addr) bool { return !wire.IsPublicAddress(address) })
}

func parsePrefix(entry net.Addr) netip.Prefix {
	prefix, _ := netip.ParsePrefix(entry.String())
	return prefix
}

// localRoute is a prefix all of whose addresses the kernel delivers to this host.
type localRoute struct{ *net.IPNet }

// listLocalAddresses returns the interface addresses and the local routes. After an error it returns those that it has found.
func listLocalAddresses() ([]net.Addr, error) {
	interfaceAddresses, interfaceError := net.InterfaceAddrs()
	routes, routeError := listLocalRoutes()
	return append(interfaceAddresses, routes...), errors.Join(interfaceError, routeError)
}

// listOwnPrefixes returns the destinations that reach this host, although they need not be in selectPublicAddresses.
func listOwnPrefixes(localAddresses []net.Addr) (prefixes []netip.Prefix) {
	for _, entry := range localAddresses {
		prefix := parsePrefix(entry)
		if _, isRoute := entry.(localRoute); isRoute {
			prefixes = append(prefixes, prefix)
		} else if prefix.Addr().Is4() && prefix.Bits() < 31 {
			broadcast := prefix.Addr().As4()
			binary.BigEndian.PutUint32(broadcast[:], binary.BigEndian.Uint32(broadcast[:])|math.MaxUint32>>prefix.Bits())
			prefixes = append(prefixes, netip.PrefixFrom(netip.AddrFrom4(broadcast), 32))
		}
	}
	return slices.DeleteFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.IsSingleIP() && !wire.IsPublicAddress(prefix.Addr()) })
}

// operatorAddresses is the set of the public addresses of this host and of the operator's
// other nodes, whose firewalls may trust this gateway. It is safe for concurrent use, and never blocks.
type operatorAddresses struct {
	pool                   SourcePool
	allSources             *discovery.SourceTable
	listInterfaceAddresses func() ([]net.Addr, error)
	logger                 *slog.Logger

	// mutex guards the fields below it.
	mutex       sync.Mutex
	ownPrefixes []netip.Prefix
	refreshTime time.Time
	// nodeAddresses is derived from indexedManifest, and from allSources at indexedCursor.
	nodeAddresses   map[netip.Addr]bool
	indexedManifest *identity.Manifest
	indexedCursor   discovery.SourceCursor
}

func newOperatorAddresses(config Config, listInterfaceAddresses func() ([]net.Addr, error)) *operatorAddresses {
	o := &operatorAddresses{
		pool: config.Sources, allSources: cmp.Or(config.AllSources, discovery.NewSourceTable()), listInterfaceAddresses: listInterfaceAddresses, logger: config.Logger,
		refreshTime: time.Now(),
	}
	o.refreshOwnAddresses()
	return o
}

func (o *operatorAddresses) contains(manifest *identity.Manifest, address netip.Addr) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.refreshTime) > interfaceRefreshInterval {
		o.refreshTime = time.Now()
		go o.refreshOwnAddresses()
	}
	if o.indexedManifest != manifest || o.allSources.GetUpdate(o.indexedCursor).Cursor != o.indexedCursor {
		o.indexNodeAddresses(manifest)
	}
	return o.nodeAddresses[address] || containsAddress(o.ownPrefixes, address)
}

func (o *operatorAddresses) indexNodeAddresses(manifest *identity.Manifest) {
	update := o.allSources.GetUpdate(0)
	o.nodeAddresses, o.indexedManifest, o.indexedCursor = map[netip.Addr]bool{}, manifest, update.Cursor
	var listenAddresses []netip.AddrPort
	for _, entry := range manifest.Gateways {
		listenAddresses = append(listenAddresses, entry.Addresses...)
		for _, source := range update.Sources[entry.ID] {
			o.nodeAddresses[source] = true
		}
	}
	for _, entry := range manifest.Directories {
		listenAddresses = append(listenAddresses, entry.Addresses...)
	}
	for _, address := range listenAddresses {
		o.nodeAddresses[address.Addr().Unmap()] = true
	}
}

// refreshOwnAddresses also keeps the previous prefixes on failure.
func (o *operatorAddresses) refreshOwnAddresses() {
	localAddresses, err := o.listInterfaceAddresses()
	prefixes := listOwnPrefixes(localAddresses)
	for _, address := range selectPublicAddresses(o.pool, localAddresses) {
		prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
	}
	if err != nil {
		o.logger.Warn("egress policy cannot list the local addresses", "error", err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		prefixes = append(prefixes, o.ownPrefixes...)
	}
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	o.ownPrefixes = slices.Compact(prefixes)
}
