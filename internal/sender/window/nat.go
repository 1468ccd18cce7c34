package window

import (
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/wire"
)

const (
	maxObservationCount = 8
	// maxSymmetricFailures is the number of symmetric relays that a sender tries before it concludes that it is filtered.
	maxSymmetricFailures = 3
)

type observation struct{ peer, address netip.AddrPort }

// NAT infers a sender's public address and NAT class from what its peers report.
// A plurality decides, so a few lying relays change nothing. The zero value knows nothing.
type NAT struct {
	observations []observation
	address      netip.AddrPort
	isSymmetric  bool
	// isUnfiltered is set once a relay has been attached from an address that the sender had not contacted.
	isUnfiltered          bool
	symmetricFailureCount int
}

// Observe records that peer sees the sender at address.
func (n *NAT) Observe(peer, address netip.AddrPort) {
	n.observations = slices.DeleteFunc(n.observations, func(entry observation) bool { return entry.peer == peer })
	if len(n.observations) == maxObservationCount {
		n.observations = slices.Delete(n.observations, 0, 1)
	}
	n.observations = append(n.observations, observation{peer, address})
	bestCount := 0
	for _, entry := range n.observations {
		count := 0
		for _, other := range n.observations {
			if other.address == entry.address {
				count++
			}
		}
		if count >= bestCount {
			n.address, bestCount = entry.address, count
		}
	}
	if len(n.observations) >= 3 || bestCount >= 2 {
		n.isSymmetric = 2*bestCount < len(n.observations)
	}
}

// Invalidate discards the observations, because the sender may have changed networks.
func (n *NAT) Invalidate() { n.observations = n.observations[:0] }

// GetAddress returns the sender's public address, or the zero value before the first observation.
func (n *NAT) GetAddress() netip.AddrPort { return n.address }

// GetReachability returns the sender's NAT class.
func (n *NAT) GetReachability() wire.Reachability {
	switch {
	case n.isSymmetric:
		return wire.ReachabilitySymmetric
	case n.symmetricFailureCount >= maxSymmetricFailures:
		return wire.ReachabilityCone
	case n.isUnfiltered:
		return wire.ReachabilityPublic
	default:
		return wire.ReachabilityUnknown
	}
}

// canReach reports whether an attachment to a relay of the given class is worth trying.
func (n *NAT) canReach(relay wire.Reachability) bool {
	switch relay {
	case wire.ReachabilityPublic:
		return true
	case wire.ReachabilitySymmetric:
		return !n.isSymmetric && n.symmetricFailureCount < maxSymmetricFailures
	default:
		return !n.isSymmetric
	}
}

func (n *NAT) recordSymmetricAttach(hasSucceeded bool) {
	if hasSucceeded {
		n.isUnfiltered, n.symmetricFailureCount = true, 0
	} else {
		n.symmetricFailureCount++
	}
}
