package gateway

import (
	"slices"
	"sync/atomic"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// fastRelaysPerOffer is above one so that the exit of a relay does not always cost another offer.
const fastRelaysPerOffer = 2

// fastOfferLimit bounds the offers to a sender that cannot reach the offered relays, or has quarantined them.
var fastOfferLimit = machine.RateLimit{PerSecond: 1.0 / 300, Burst: 2}

// fastRelays holds the fast relays of one table that have room for further users.
type fastRelays struct {
	sampler *discovery.Sampler
	// offerQuota is the number of offers that remain, so that a relay's exit causes no surge of attaches at the others.
	offerQuota atomic.Int64
}

func (g *Gateway) listFastRelays(table discovery.CellTable) *fastRelays {
	var entries []discovery.TableEntry
	for _, entry := range table.Entries {
		if entry.Weight > 0 && g.registry.FindByID(entry.ID).State.CanOfferAsFast() {
			entries = append(entries, entry)
		}
	}
	relays := &fastRelays{sampler: discovery.NewSampler(discovery.CellTable{Entries: entries})}
	relays.offerQuota.Store(int64(min(maxOffersPerRelay*len(entries), computeSessionQuota(table))))
	return relays
}

// needsFastRelay requires an open since the last offer and since capacity was last scarce.
// Idleness then causes no offer, and neither does a burst in which all users open flows.
func (s *session) needsFastRelay(now machine.Time) bool {
	return s.openedAt > max(s.fastOfferAt, s.shard.scarceAt) && !s.Resources.IsCapacityScarce && now >= s.fastOffers.GetAvailableTime(fastOfferLimit, 1) &&
		!slices.ContainsFunc(s.GetPaths(), (*transport.Path).HasFastRelay)
}

// offerFastRelays sends fast relays, drawn by weight, to a session that has none.
func (s *session) offerFastRelays(now machine.Time) {
	gateway, paths := s.shard.gateway, s.GetPaths()
	relays := gateway.fastRelays.Load()
	if relays == nil || relays.offerQuota.Load() <= 0 || !s.needsFastRelay(now) {
		return
	}
	// A sender whose relays are all public is probably behind a symmetric NAT.
	request := discovery.LookupRequest{Reachability: wire.ReachabilitySymmetric}
	if findMaxReachedClass(paths, gateway.registry.GetReachability) > wire.ReachabilityPublic {
		request.Reachability = wire.ReachabilityCone
	}
	if candidates := relays.sampler.Sample(request, s.Random); len(candidates) > 0 {
		relays.offerQuota.Add(-1)
		s.fastOffers.Take(now, fastOfferLimit, 1)
		s.fastOfferAt = now
		s.sendCandidates(now, wire.MessageOffer, candidates[:min(len(candidates), fastRelaysPerOffer)])
	}
}
