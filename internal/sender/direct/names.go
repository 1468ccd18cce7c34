package direct

import (
	"errors"
	"hash/fnv"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/wire"
)

// SyntheticPrefix is reserved by RFC 1112, so no origin has an address in it.
var SyntheticPrefix = netip.MustParsePrefix("240.0.0.0/8")

const maxNameCount = 1 << 16

var errUnknownAddress = errors.New("no name has this synthetic address")

// Names gives each direct name an address of its own, for applications whose connections show only an address.
// Routing the name's real address instead would let every other site at that address leave directly,
// and any site at all that the local name server chose to put into its answer. The zero value is ready, and safe for concurrent use.
type Names struct {
	mutex sync.Mutex
	names *lru.Cache[netip.Addr, string]
}

// AssignAddress returns the synthetic address of name. It follows from a hash, so
// an address that an application has cached across a restart is unlikely to belong to another name.
func (n *Names) AssignAddress(name string) netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.names == nil {
		n.names = lru.New[netip.Addr, string](maxNameCount)
	}
	name = wire.NormalizeHost(name)
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(name))
	for value := hash.Sum32(); ; value++ {
		address := netip.AddrFrom4([4]byte{SyntheticPrefix.Addr().As4()[0], byte(value >> 16), byte(value >> 8), byte(value)})
		if other, isTaken := n.names.Get(address); !isTaken || other == name {
			n.names.Put(address, name)
			return address
		}
	}
}

// IsSynthetic reports whether host is an address in SyntheticPrefix.
func IsSynthetic(host string) bool {
	address, err := netip.ParseAddr(host)
	return err == nil && SyntheticPrefix.Contains(address)
}

// findHost returns the name of a synthetic address, and any other host unchanged.
func (n *Names) findHost(host string) (string, error) {
	if !IsSynthetic(host) {
		return host, nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.names != nil {
		if name, found := n.names.Get(netip.MustParseAddr(host)); found {
			return name, nil
		}
	}
	return "", errUnknownAddress
}
