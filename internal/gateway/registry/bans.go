package registry

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// bannedAddressLifetime is how long a relay is refused for a banned address other than the one from which it registers.
const bannedAddressLifetime = time.Hour

func (r *Registry) isBanned(now machine.Time, id wire.RelayID, address netip.Addr) bool {
	policy := &r.config.Manifest.Policy
	earlierAddress, _ := r.bannedAddresses.get(now, id)
	return policy.IsRelayBanned(id, address) || policy.IsRelayBanned(id, earlierAddress)
}

func (r *Registry) removeBannedRelays(now machine.Time) {
	for _, relay := range slices.Backward(r.relays) {
		for _, address := range [...]netip.AddrPort{relay.Address, relay.endpoints[wire.IPv4].Address, relay.endpoints[wire.IPv6].Address} {
			if r.config.Manifest.Policy.IsRelayBanned(relay.ID, address.Addr()) {
				r.bannedAddresses.put(now, relay.ID, address.Addr())
				r.removeRelay(relay)
				break
			}
		}
	}
}
