package registry

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

const (
	// Public relays are scarce below these shares of the public and cone relays. Above them they exceed what
	// users behind symmetric NATs need, and a reservation would only take the fastest relays from the others.
	maxScarceCountShare    = 1.0 / 5
	maxScarceCapacityShare = 1.0 / 3
	// From minDecisiveUtilization on, nothing is reserved while cone relays are the more utilized.
	minDecisiveUtilization = 0.4
	// minConeRelayCount keeps the users of a small cell from losing most of their relays.
	minConeRelayCount = 32
)

// classTotals sums the relays of one NAT class.
type classTotals struct {
	relayCount     int
	load, capacity wire.Rate
}

func (t *classTotals) addRelay(load, capacity wire.Rate) {
	t.relayCount, t.load, t.capacity = t.relayCount+1, t.load+load, t.capacity+capacity
}

func (t *classTotals) getUtilization() float64 { return float64(t.load) / float64(max(t.capacity, 1)) }

// reservePublicRelays leaves scarce public relays to the users behind symmetric NATs, who can reach no others.
func reservePublicRelays(entries []discovery.TableEntry, public, cone classTotals) {
	isScarce := float64(public.relayCount) < maxScarceCountShare*float64(public.relayCount+cone.relayCount) &&
		public.capacity < (public.capacity+cone.capacity).Scale(maxScarceCapacityShare)
	if !isScarce || cone.relayCount < minConeRelayCount || cone.getUtilization() > max(public.getUtilization(), minDecisiveUtilization) {
		return
	}
	for index := range entries {
		entries[index].IsReserved = entries[index].Reachability == wire.ReachabilityPublic
	}
}
