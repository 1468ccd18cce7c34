package discovery

import (
	"math"
	"math/bits"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// A user's view is the part of a cell that lookups and offers may reveal to that user (docs/blocked-networks.md). Each relay has a key for each user,
// and the view holds those with the lowest keys in each stratum. The strata give senders of every NAT class and address family enough relays.
const (
	stratumAll = iota
	stratumPublic
	stratumCone
	stratumSymmetric
	stratumPublicIPv6
	stratumConeIPv6
	stratumHTTPSPort
	stratumCount
)

var stratumSizes = [stratumCount]int{
	stratumAll: SampleSize, stratumPublic: minUnknownPublicCount, stratumCone: 32, stratumSymmetric: 8,
	stratumPublicIPv6: 12, stratumConeIPv6: 12, stratumHTTPSPort: httpsPortCount,
}

// scarceConeFactor enlarges stratumCone while public relays are reserved. Many senders then traverse, and each traversal uses up a candidate.
const scarceConeFactor = 4

// minVisibleCapacity keeps a relay whose capacity has fallen in a few views, so that it can regain users.
const minVisibleCapacity = 16 * wire.Kbit

// Visibility is what decides whether a relay is in a view.
type Visibility struct {
	relay wire.RelayID
	// keyScale is inversely proportional to the relay's chance to be in a view. That chance follows its capacity, as its need for users does.
	keyScale float32
	// strata has one bit for each of the relay's strata.
	strata uint8
}

// getVisibility is for a relay that is alone in its prefix.
func (e *TableEntry) getVisibility() Visibility {
	// A table's encoding rounds the capacity down, and gateways and directories must agree.
	v := Visibility{relay: e.ID, keyScale: 1 / float32(max(e.Capacity, minVisibleCapacity)/(8*wire.Kbit)), strata: 1 << stratumAll}
	ipv4, ipv6 := e.FindEndpoint(wire.IPv4).Reachability, e.FindEndpoint(wire.IPv6).Reachability
	for stratum, isMember := range [stratumCount]bool{
		stratumPublic: ipv4 == wire.ReachabilityPublic, stratumCone: ipv4 == wire.ReachabilityCone, stratumSymmetric: ipv4 == wire.ReachabilitySymmetric,
		stratumPublicIPv6: ipv6 == wire.ReachabilityPublic, stratumConeIPv6: ipv6 == wire.ReachabilityCone, stratumHTTPSPort: e.HasHTTPSPort(),
	} {
		if isMember {
			v.strata |= 1 << stratum
		}
	}
	return v
}

// computeKey needs no secret: an issuer's key determines a user's ID, and knowing the keys shows a user no further relay.
func (v *Visibility) computeKey(user wire.UserID) float32 {
	// This is the finalizer of SplitMix64.
	hash := uint64(user) + uint64(v.relay)*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return float32(hash>>40+1) / (1 << 24) * v.keyScale
}

// View holds the highest key of each stratum in one user's view.
type View struct {
	user       wire.UserID
	thresholds [stratumCount]float32
}

// Contains reports whether the user may learn relay. A nil view contains every relay.
func (v *View) Contains(relay *Visibility) bool {
	return v == nil || v.getChance(relay) > 0
}

// getChance returns zero if relay is not in the view, and otherwise the share of such views that hold it.
func (v *View) getChance(relay *Visibility) float32 {
	var threshold float32
	for strata := relay.strata; strata != 0; strata &= strata - 1 {
		threshold = max(threshold, v.thresholds[bits.TrailingZeros8(strata)])
	}
	if relay.computeKey(v.user) > threshold {
		return 0
	}
	return min(threshold/relay.keyScale, 1)
}

// shareVisibilities gives the relays of one prefix the chance of one, so that a host with many identities cannot fill a view.
func (s *indexSampler) shareVisibilities() {
	countByGroup := make(map[uint32]int32, len(s.entries))
	for index := range s.entries {
		countByGroup[s.entries[index].group]++
	}
	for index := range s.entries {
		s.entries[index].visibility.keyScale *= float32(countByGroup[s.entries[index].group])
	}
}

// selectView fills the strata with relays that have a weight. A stratum that has too few contains all of its relays.
func (s *indexSampler) selectView(user wire.UserID) View {
	s.sharesVisibilities.Do(s.shareVisibilities)
	view, isScarce := View{user: user}, false
	var storage [stratumCount][SampleSize + 1]float32
	var lowestKeys [stratumCount][]float32
	for stratum := range stratumCount {
		view.thresholds[stratum], lowestKeys[stratum] = math.MaxFloat32, storage[stratum][:0]
	}
	for index := range s.entries {
		entry := &s.entries[index]
		key := entry.visibility.computeKey(user)
		isScarce = isScarce || entry.isReserved
		for strata := entry.visibility.strata; strata != 0; strata &= strata - 1 {
			stratum := bits.TrailingZeros8(strata)
			if key >= view.thresholds[stratum] || entry.measured == 0 {
				continue
			}
			keys, size := append(lowestKeys[stratum], key), stratumSizes[stratum]
			position, _ := slices.BinarySearch(lowestKeys[stratum], key)
			copy(keys[position+1:], keys[position:])
			if keys[position] = key; len(keys) >= size {
				keys, view.thresholds[stratum] = keys[:size], keys[size-1]
			}
			lowestKeys[stratum] = keys
		}
	}
	if isScarce {
		view.thresholds[stratumCone] = min(scarceConeFactor*view.thresholds[stratumCone], math.MaxFloat32)
	}
	return view
}

// SelectView returns the view of user.
func (s *Sampler) SelectView(user wire.UserID) View { return s.indexes.selectView(user) }

// GetVisibility returns that of the table's entry at index.
func (s *Sampler) GetVisibility(index int) Visibility {
	s.indexes.sharesVisibilities.Do(s.indexes.shareVisibilities)
	return s.indexes.entries[index].visibility
}
