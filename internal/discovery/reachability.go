package discovery

import (
	"cmp"

	"lirra.example/lirra/internal/wire"
)

// HTTPSPort is the only port that the most restrictive firewalls leave open.
const HTTPSPort = 443

// GetEndpoint returns Address and Reachability.
func (c *Candidate) GetEndpoint() wire.Endpoint {
	return wire.Endpoint{Address: c.Address, Reachability: c.Reachability}
}

// SwapEndpoints exchanges the first endpoint with Alternate.
func (c *Candidate) SwapEndpoints() {
	first := c.GetEndpoint()
	c.Address, c.Reachability, c.Alternate = c.Alternate.Address, c.Alternate.Reachability, first
}

// FindEndpoint returns the endpoint in family. If there is none, its class is ReachabilityNone.
func (c *Candidate) FindEndpoint(family wire.IPVersion) wire.Endpoint {
	for _, endpoint := range [...]wire.Endpoint{c.GetEndpoint(), c.Alternate} {
		if endpoint.Address.IsValid() && wire.GetIPVersion(endpoint.Address) == family {
			return endpoint
		}
	}
	return wire.Endpoint{Reachability: wire.ReachabilityNone}
}

// HasHTTPSPort reports whether the relay is public at HTTPSPort.
func (c *Candidate) HasHTTPSPort() bool {
	return c.Reachability == wire.ReachabilityPublic && c.Address.Port() == HTTPSPort ||
		c.Alternate.Reachability == wire.ReachabilityPublic && c.Alternate.Address.Port() == HTTPSPort
}

// IsTraversable reports whether a sender behind a symmetric NAT can reach the relay by a traversal.
func (c *Candidate) IsTraversable() bool {
	return c.FindEndpoint(wire.IPv4).Reachability == wire.ReachabilityCone
}

// subset selects the relays of one part of a sample.
type subset uint8

const (
	subsetReachable subset = iota
	// subsetPublic has the reachable relays that need no introduction.
	subsetPublic
	subsetHTTPSPort
	subsetTraversable
	subsetCount
)

// classPair holds a node's NAT class in each family.
type classPair [wire.IPVersionCount]wire.Reachability

func (r LookupRequest) getClasses() classPair {
	return classPair{r.Reachability, cmp.Or(r.IPv6Reachability, r.Reachability)}
}

// reachabilityFactors scales a relay's weight by the NAT classes of sender (row) and relay (column),
// if the sender can reach it. Each relay goes first to the senders who have no alternative to it.
var reachabilityFactors = [reachabilityCount][reachabilityCount]float64{
	wire.ReachabilityUnknown:   {1, 1, 1, 0.5},
	wire.ReachabilityPublic:    {1, 0.7, 1, 4},
	wire.ReachabilityCone:      {1, 1, 1, 0},
	wire.ReachabilitySymmetric: {0, 1, 0, 0},
}

const (
	// reservedFactor applies to a reserved relay for a sender who can reach others.
	reservedFactor = 0.02
	// ipv6OnlyFactor applies to a relay that most senders can reach only if they have IPv6.
	ipv6OnlyFactor = 3
	// maxTraversalWeight spreads traversals over relays, because a fast one's NAT has no more room for probes than a slow one's.
	maxTraversalWeight = float64(400 * wire.Kbit)
)

// getFactor returns the multiplier of e's weight for sender. It is zero outside of selected.
func (e *entryWeights) getFactor(sender classPair, selected subset) (factor float64) {
	if selected == subsetTraversable {
		if e.classes[wire.IPv4] == wire.ReachabilityCone && e.getFactor(sender, subsetReachable) == 0 {
			return 1
		}
		return 0
	}
	for family, class := range e.classes {
		if selected == subsetReachable || class == wire.ReachabilityPublic && (selected == subsetPublic || e.hasHTTPSPort) {
			factor = max(factor, reachabilityFactors[sender[family]][class])
		}
	}
	reachesFiltered := func(family wire.IPVersion) bool { return sender[family].CanReach(wire.ReachabilityCone) }
	switch {
	case selected != subsetReachable:
	case e.isReserved && (reachesFiltered(wire.IPv4) || reachesFiltered(wire.IPv6)):
		factor *= reservedFactor
	case e.classes[wire.IPv4] == wire.ReachabilitySymmetric && sender[wire.IPv6].CanReach(e.classes[wire.IPv6]):
		factor = max(factor, ipv6OnlyFactor)
	}
	return factor
}
