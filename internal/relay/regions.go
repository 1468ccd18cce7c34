package relay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

const (
	// regionRetryInterval lets a relay rank a returning region well before its refill falls back to distant relays.
	regionRetryInterval = 5 * time.Second
	// The least of regionSampleCount round-trip times counts, because the relay's link may have a queue.
	regionSampleCount = 3
)

// regionRanking completes a survey with the regions that were down, or not in the manifest, at its time.
type regionRanking struct {
	// rtts is the source of Relay.preference.
	rtts map[placement.RegionID]time.Duration
	// samples holds the answers of the regions that are not in rtts.
	samples      map[placement.RegionID][]time.Duration
	transmitTime machine.Time
	// outdatedLink has not told its gateway of a region that is at least as near.
	outdatedLink *gatewayLink
}

// advanceRegionRanking needs no timer of its own, because heartbeats are frequent enough.
func (r *Relay) advanceRegionRanking(now machine.Time) {
	g := &r.regions
	if now < g.transmitTime || r.link == nil || r.link.isSilent(now) || r.search != nil {
		return
	}
	if g.transmitTime = now.Add(regionRetryInterval); g.outdatedLink == r.link {
		r.startSearch(now, r.placement)
		return
	}
	cells := placement.ListCells(r.config.Manifest)
	regions := placement.ListRegions(cells)
	for _, region := range regions {
		if _, isRanked := g.rtts[region]; isRanked || len(regions) == 1 {
			continue
		}
		var addresses []netip.AddrPort
		for index, cell := range cells {
			if address := r.findReachableAddress(&r.config.Manifest.Gateways[index]); cell.Region == region && address.IsValid() {
				addresses = append(addresses, address)
			}
		}
		if len(addresses) > 0 {
			r.requestObservation(now, addresses[r.random.IntN(len(addresses))])
		}
	}
}

// findReachableAddress returns gateway's address in a family that the relay has, or zero.
func (r *Relay) findReachableAddress(gateway *identity.GatewayEntry) netip.AddrPort {
	address := wire.GetIPVersion(r.link.address).FindAddress(gateway.Addresses)
	for family := range wire.IPVersionCount {
		if r.link.classifications[family].listed.Address.IsValid() {
			address = cmp.Or(address, family.FindAddress(gateway.Addresses))
		}
	}
	return address
}

// recordRegionSample takes the round-trip time of an observation from source.
func (r *Relay) recordRegionSample(now machine.Time, source netip.AddrPort, rtt time.Duration) {
	g, gateway := &r.regions, r.findGatewayByAddress(source)
	if gateway == nil || r.link == nil {
		return
	}
	region, ownRegion := placement.GetRegionID(gateway.Region), placement.GetRegionID(r.link.gateway.Region)
	if _, isRanked := g.rtts[region]; isRanked || region == ownRegion && len(g.rtts) == 0 {
		return
	}
	if g.samples[region] = append(g.samples[region], rtt); len(g.samples[region]) < regionSampleCount {
		r.requestObservation(now, source)
		return
	}
	g.rtts[region] = slices.Min(g.samples[region])
	delete(g.samples, region)
	if _, isRanked := g.rtts[ownRegion]; !isRanked {
		r.requestObservation(now, r.link.address)
		return
	}
	if r.preference = placement.RankRegions(g.rtts); r.preference.GetRank(region) <= r.preference.GetRank(ownRegion) {
		g.outdatedLink, g.transmitTime = r.link, now
	}
}

func (r *Relay) findGatewayByAddress(address netip.AddrPort) *identity.GatewayEntry {
	gateways := r.config.Manifest.Gateways
	if index := slices.IndexFunc(gateways, func(entry identity.GatewayEntry) bool { return slices.Contains(entry.Addresses, address) }); index >= 0 {
		return &gateways[index]
	}
	return nil
}
