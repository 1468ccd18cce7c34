package registry

import (
	"net/netip"

	"lirra.example/lirra/internal/prefetch"
)

// PrefetchRelays loads what the heartbeats from sources are about to read, one level of pointers at a time.
func (r *Registry) PrefetchRelays(sources []netip.AddrPort) {
	const typicalCount = 16
	relays := make([]*Relay, 0, typicalCount)
	for _, source := range sources {
		if relay := r.byAddress[source]; relay != nil {
			relays = append(relays, relay)
		}
	}
	for _, relay := range relays {
		prefetch.LoadValue(relay)
	}
	for _, relay := range relays {
		prefetch.LoadValue(relay.channel)
		prefetch.LoadValue(relay.State)
	}
}
