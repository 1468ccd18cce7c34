package egress

import (
	"cmp"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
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
		prefix, _ := netip.ParsePrefix(entry.String()) // The zero address is not public.
		addresses = append(addresses, prefix.Addr())
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.DeleteFunc(slices.Compact(addresses), func(address netip.Addr) bool { return !isPublic(address) })
}

// operatorAddresses is the set of the public addresses of this host and of the operator's
// other nodes, whose firewalls may trust this gateway. It is safe for concurrent use, and never blocks.
type operatorAddresses struct {
	pool                   SourcePool
	allSources             *discovery.SourceTable
	listInterfaceAddresses func() ([]net.Addr, error)
	logger                 *slog.Logger

	// mutex guards the fields below it.
	mutex        sync.Mutex
	ownAddresses []netip.Addr
	refreshTime  time.Time
	// nodeAddresses is derived from indexedManifest, and from allSources at indexedCursor.
	nodeAddresses   map[netip.Addr]bool
	indexedManifest *identity.Manifest
	indexedCursor   discovery.SourceCursor
}

func newOperatorAddresses(config Config, listInterfaceAddresses func() ([]net.Addr, error)) *operatorAddresses {
	o := &operatorAddresses{
		pool: config.Sources, allSources: cmp.Or(config.AllSources, discovery.NewSourceTable()), listInterfaceAddresses: listInterfaceAddresses, logger: config.Logger,
		ownAddresses: selectPublicAddresses(config.Sources, nil), refreshTime: time.Now(),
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
	return o.nodeAddresses[address] || slices.Contains(o.ownAddresses, address)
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

// refreshOwnAddresses keeps the previous list on failure.
func (o *operatorAddresses) refreshOwnAddresses() {
	interfaceAddresses, err := o.listInterfaceAddresses()
	if err != nil {
		o.logger.Warn("egress policy cannot list the interface addresses", "error", err)
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ownAddresses = selectPublicAddresses(o.pool, interfaceAddresses)
}
