package gateway

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// prefetchBatchSize is the number of datagrams whose state is loaded together.
const prefetchBatchSize = 16

var _ machine.Prefetcher = (*shard)(nil)

// PrefetchState implements machine.Prefetcher.
func (s *shard) PrefetchState(now machine.Time, sources []netip.AddrPort, datagrams [][]byte) {
	var owners [prefetchBatchSize]*session
	relays := make([]netip.AddrPort, 0, prefetchBatchSize)
	for index, datagram := range datagrams[:min(len(datagrams), prefetchBatchSize)] {
		if route, err := wire.ParseRoute(datagram); route.Type == wire.TypeData {
			owners[index] = s.sessionsByID[route.Session]
		} else if err != nil && s.index == 0 {
			relays = append(relays, sources[index])
		}
	}
	arrivals := make([]transport.Arrival, 0, prefetchBatchSize)
	for index, owner := range owners {
		if owner != nil {
			arrivals = append(arrivals, transport.Arrival{Session: owner.Session, Datagram: datagrams[index]})
		}
	}
	transport.PrefetchForPackets(now, arrivals)
	s.gateway.registry.PrefetchRelays(relays)
}
