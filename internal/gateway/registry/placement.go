package registry

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	ipv4PrefixBits = 24
	ipv6PrefixBits = 48
	// A cell's weight for arriving relays is its capacity per unit of demand,
	// relative to the fleet's, to the power of -balanceExponent. It is 1 within
	// balanceTolerance, and between 1/maxBalanceWeight and maxBalanceWeight.
	balanceExponent  = 6
	balanceTolerance = 0.03
	maxBalanceWeight = 8
	// diversionShare is the fraction of a cell's size that may be diverted from
	// the rendezvous order per second. It exceeds ordinary churn, and keeps stale
	// summaries from misdirecting a mass arrival.
	diversionShare = 0.01
	diversionBurst = 4
	// smallCellRelayCount is the mean cell size up to which a lab is placed by count.
	smallCellRelayCount = 16
)

// exceptionLimit bounds the relays that may avoid a gateway known to be alive.
var exceptionLimit = machine.RateLimit{PerSecond: 0.2, Burst: 8}

// addressGroup is the hash of a prefix. It is the same at every gateway.
type addressGroup uint64

func hashAddress(address netip.AddrPort) addressGroup {
	var buffer [19]byte
	digest := sha256.Sum256(wire.AppendAddress(buffer[:0], address))
	return addressGroup(binary.BigEndian.Uint64(digest[:]))
}

func getPrefixGroup(ip netip.Addr) addressGroup {
	bits := ipv6PrefixBits
	if ip.Is4() {
		bits = ipv4PrefixBits
	}
	return hashAddress(netip.AddrPortFrom(netip.PrefixFrom(ip, bits).Masked().Addr(), 0))
}

func (r *Registry) getGroup(address netip.AddrPort) addressGroup {
	if r.config.SeparateAddresses {
		return hashAddress(address)
	}
	return getPrefixGroup(address.Addr())
}

// selectCell is weighted rendezvous hashing. It returns nil if cells is empty.
func selectCell(cells []*cellView, group addressGroup, getWeight func(*cellView) float64) *cellView {
	var best *cellView
	bestScore := math.Inf(1)
	for _, c := range cells {
		uniform := (float64(rand.NewPCG(uint64(group), uint64(c.id)).Uint64()>>12) + 0.5) / (1 << 52)
		if score := -math.Log(uniform) / getWeight(c); best == nil || score < bestScore {
			best, bestScore = c, score
		}
	}
	return best
}

// NewHomeSelector returns a function that maps a relay's address to its gateway
// under Config.SeparateAddresses, while all cells of manifest are open and balanced.
func NewHomeSelector(manifest *identity.Manifest) func(address netip.AddrPort) wire.GatewayID {
	cells := make([]*cellView, len(manifest.Gateways))
	for index, entry := range manifest.Gateways {
		cells[index] = &cellView{id: entry.ID}
	}
	return func(address netip.AddrPort) wire.GatewayID {
		return selectCell(cells, hashAddress(address), getEqualWeight).id
	}
}

func getEqualWeight(*cellView) float64 { return 1 }

// getBalanceWeight counts users and load equally. Users differ in their traffic,
// and the long flows of those who moved stay in their old cell. An impaired
// gateway underestimates its relays, and could not use more.
func getBalanceWeight(c *cellView) float64 {
	supplyRatio := 2 * c.capacityShare / (c.demandShare + c.loadShare)
	if c.summary.Impaired {
		supplyRatio = max(supplyRatio, 2*c.relayShare/(c.demandShare+c.loadShare), 1)
	}
	if c.demandShare == 0 || math.Abs(supplyRatio-1) <= balanceTolerance {
		return 1
	}
	return min(max(math.Pow(supplyRatio, -balanceExponent), 1.0/maxBalanceWeight), maxBalanceWeight)
}

// selectSmallestCell returns a cell with the fewest relays, recent placements included.
func selectSmallestCell(now machine.Time, cells []*cellView, group addressGroup) *cellView {
	minCount := math.MaxInt
	for _, c := range cells {
		minCount = min(minCount, c.estimateRelayCount(now))
	}
	smallest := slices.DeleteFunc(slices.Clone(cells), func(c *cellView) bool { return c.estimateRelayCount(now) > minCount })
	return selectCell(smallest, group, getEqualWeight)
}

// listOpenCells returns the cells that are presumed to accept a relay at ip.
func (r *Registry) listOpenCells(now machine.Time, ip netip.Addr) []*cellView {
	return slices.DeleteFunc(slices.Clone(r.fleet.cells), func(c *cellView) bool {
		switch {
		case c == r.fleet.own:
			return r.balancer.isDraining || len(r.relays) >= maxRelayCount
		case ip.Is4() && !c.hasIPv4 || ip.Is6() && !c.hasIPv6:
			return true
		case c.isReported(now):
			return c.summary.Draining || c.summary.RelayCount >= maxRelayCount
		default:
			return r.fleet.isComplete(now)
		}
	})
}

// placeApplicant returns a's gateway, or zero to refuse it. If isFinal is false,
// that gateway makes the decision.
func (r *Registry) placeApplicant(now machine.Time, a *applicant) (gateway wire.GatewayID, isFinal bool) {
	own := r.fleet.own
	if current := r.byID[a.id]; current != nil && current.group == a.group {
		return own.id, true
	}
	// A relay's claim that a gateway is unavailable is accepted unless a summary contradicts it.
	isClaimed := func(c *cellView) bool { return c != own && slices.Contains(a.Registration.Unavailable, c.id) }
	cells := slices.DeleteFunc(r.listOpenCells(now, a.address.Addr()), func(c *cellView) bool { return isClaimed(c) && !c.isReported(now) })
	target, isFinal := own, true
	if len(cells) > 0 && (!a.hasTicket || !slices.Contains(cells, own)) {
		target, isFinal = r.selectTarget(now, cells, a)
		if isClaimed(target) && len(cells) > 1 && r.balancer.exceptions.Take(now, exceptionLimit, 1) {
			target, _ = r.selectTarget(now, slices.DeleteFunc(cells, func(c *cellView) bool { return c == target }), a)
			isFinal = true
		}
		if isFinal {
			target.recordPlacement(now)
		}
	}
	if target == own && (len(r.relays) >= maxRelayCount || r.countByGroup[a.group] >= maxGroupRelayCount) {
		return 0, true
	}
	return target.id, isFinal
}

func (r *Registry) selectTarget(now machine.Time, cells []*cellView, a *applicant) (target *cellView, isFinal bool) {
	relayCount := 0
	for _, c := range cells {
		relayCount += c.estimateRelayCount(now)
	}
	if r.config.SeparateAddresses && relayCount < smallCellRelayCount*len(cells) {
		// Hashing would leave some small cells empty. One gateway places all
		// relays of a prefix, so its counts are exact before any summary arrives.
		if coordinator := selectCell(cells, getPrefixGroup(a.address.Addr()), getEqualWeight); coordinator != r.fleet.own {
			return coordinator, false
		}
		return selectSmallestCell(now, cells, a.group), true
	}
	home, balanced := selectCell(cells, a.group, getEqualWeight), selectCell(cells, a.group, getBalanceWeight)
	limit := machine.RateLimit{PerSecond: max(1, diversionShare*float64(relayCount/len(cells))), Burst: diversionBurst}
	if balanced != home && r.balancer.diversions.Take(now, limit, 1) {
		return balanced, true
	}
	return home, true
}
