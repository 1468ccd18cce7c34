package registry

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

const (
	// From minDecisiveUtilization on, public relays are reserved while they are more utilized than cone relays.
	minDecisiveUtilization = 0.4
	// Senders keep their candidates for minutes, so a lightly loaded cell must predict. It reserves public relays while they
	// have less than expectedSymmetricShare of the capacity, which is the share of users who are expected to need them.
	expectedSymmetricShare = 1.0 / 3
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
	isScarce := public.getUtilization() > cone.getUtilization()
	if max(public.getUtilization(), cone.getUtilization()) < minDecisiveUtilization {
		isScarce = public.capacity < (public.capacity + cone.capacity).Scale(expectedSymmetricShare)
	}
	if !isScarce || cone.relayCount < minConeRelayCount {
		return
	}
	for index := range entries {
		entries[index].IsReserved = entries[index].Reachability == wire.ReachabilityPublic
	}
}
