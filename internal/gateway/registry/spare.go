package registry

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// minServingHostCount leaves each user a primary and two standbys after the loss of a machine.
const minServingHostCount = placement.UserCellCount + 1

func (c *cellView) isInUse() bool { return c.summary.UserCount > 0 || c.summary.FlowCount > 0 }

// isSpare reports whether the gateway should stay without users and relays, because its cell would make those of its region too small.
// A cell that is in use never becomes spare, so this moves no user. The unused ones serve in a fixed order. See journal/spare-gateways.md.
func (f *fleetView) isSpare(now machine.Time) bool {
	if f.own.isInUse() {
		return false
	}
	relayCount, hasServingRelays, weightByHost := 0, false, map[uint32]float64{}
	var servingWeight float64
	for _, c := range f.cells {
		s := &c.summary
		if c.Region != f.own.Region || !c.isReported(now) {
			continue
		}
		relayCount += s.SupplyCount
		// Hashing keeps the gateways that were added together, and so may fail together, from being the only serving ones.
		precedes := placement.SelectCell([]placement.Cell{f.own.withWeight(1), c.withWeight(1)}, 0, placement.Preference{}).Gateway != f.own.Gateway
		if c != f.own && (c.isInUse() || precedes) && !s.Impaired && s.ProtocolVersion == wire.ProtocolVersion {
			servingWeight += max(s.Weight-weightByHost[c.Host], 0)
			weightByHost[c.Host], hasServingRelays = max(s.Weight, weightByHost[c.Host]), hasServingRelays || !s.Spare && s.SupplyCount > 0
		}
	}
	return hasServingRelays && servingWeight >= minServingHostCount && float64(relayCount) < (servingWeight+1)*minCellRelayCount
}

// hasUsers also holds while no directory answers. Until it does, the spare cells keep and take relays, because the network may be starting.
func (f *fleetView) hasUsers() bool {
	return slices.ContainsFunc(f.cells, func(c *cellView) bool { return c.summary.UserCount > 0 })
}

// releaseRelays sends the relays of a spare cell to the others.
func (r *Registry) releaseRelays(now machine.Time) {
	for _, candidate := range r.listMoveCandidates(now).candidates {
		r.evacuateRelay(now, candidate.relay)
	}
}
