package registry

import (
	"math"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

const (
	// userCountPrior is added to each cell's demand, so that a few users move no relay.
	userCountPrior = 20
	// maxCapacityRatio bounds a cell's mean relay capacity relative to the fleet's.
	// Capacity is measured only under load, so an unused cell underreports it.
	maxCapacityRatio = 1.5
	// minUtilization is the load per capacity from which load affects placement.
	minUtilization = 0.25
	// maxUnprovenGroupCount is the number of unproven relays of one prefix that count as supply. Anyone can register more.
	maxUnprovenGroupCount = 8
	// A cell's or region's weight for arriving relays is its capacity per unit of demand, to the power of
	// -balanceExponent. It is 1 within balanceTolerance, and between 1/maxBalanceWeight and maxBalanceWeight.
	balanceExponent  = 6
	balanceTolerance = 0.03
	maxBalanceWeight = 8
	// importWeight is the weight from which a loaded region gets arriving relays that are nearer to another one.
	importWeight = 4
)

// shares are the fractions of the fleet's totals in one cell or region.
type shares struct{ demand, load, relays, capacity float64 }

// getSupplyRatio returns the higher of the shares of relays and capacity, per share of demand.
func (s shares) getSupplyRatio() float64 {
	if s.demand == 0 {
		return 1
	}
	return max(s.relays, s.capacity) / s.demand
}

// getCapacityRatio counts users and load equally. Users differ in their traffic, and the long flows of those who moved stay in their old cell.
func (s shares) getCapacityRatio() float64 {
	if s.demand == 0 {
		return 1
	}
	return 2 * s.capacity / (s.demand + s.load)
}

func computeBalanceWeight(capacityRatio float64) float64 {
	if math.Abs(capacityRatio-1) <= balanceTolerance {
		return 1
	}
	return min(max(math.Pow(capacityRatio, -balanceExponent), 1.0/maxBalanceWeight), maxBalanceWeight)
}

// getBalanceWeight balances the cell within its region, and its region with those that are as near.
// An impaired gateway underestimates its relays, and could not use more.
func (c *cellView) getBalanceWeight() float64 {
	ratio, regionRatio := c.shares.getCapacityRatio(), c.regionPool.shares.getCapacityRatio()
	switch {
	case c.summary.Impaired && c.shares.demand > 0:
		return computeBalanceWeight(max(ratio, 2*c.shares.relays/(c.shares.demand+c.shares.load), 1))
	case c.shares.demand == 0 || regionRatio == 0:
		return computeBalanceWeight(regionRatio)
	default:
		return computeBalanceWeight(ratio/regionRatio) * computeBalanceWeight(regionRatio)
	}
}

// cellPool holds the totals of the active cells of one region, or of the fleet.
type cellPool struct {
	cellCount, impairedCount, userCount, relayCount int
	load, capacity                                  float64
	shares                                          shares
	// donorCount is the number of cells that are not being refilled, and donorRelayCount that of their relays.
	donorCount, donorRelayCount int
}

func (p *cellPool) addCell(now machine.Time, c *cellView) {
	p.cellCount, p.userCount, p.relayCount = p.cellCount+1, p.userCount+c.summary.UserCount, p.relayCount+c.summary.SupplyCount
	p.load, p.capacity = p.load+c.meanLoad, p.capacity+float64(c.summary.Capacity)
	if c.summary.Impaired {
		p.impairedCount++
	}
	if now >= c.refillUntil {
		p.donorCount, p.donorRelayCount = p.donorCount+1, p.donorRelayCount+c.summary.SupplyCount
	}
}

// isImpairmentShared reports whether most cells are impaired. Moves then relieve none.
func (p *cellPool) isImpairmentShared() bool { return 2*p.impairedCount > p.cellCount }

func (p *cellPool) isLoaded() bool { return p.load > minUtilization*p.capacity }

func (p *cellPool) needsDistantRelays() bool {
	return p.isLoaded() && computeBalanceWeight(p.shares.getCapacityRatio()) >= importWeight
}

func (f *fleetView) computeShares(now machine.Time) {
	total := &f.pool
	*total = cellPool{shares: shares{1, 1, 1, 1}}
	for _, pool := range f.regionPools {
		*pool = cellPool{}
	}
	var active []*cellView
	for _, c := range f.cells {
		if c.shares = (shares{}); c.isActive(now) {
			active = append(active, c)
			total.addCell(now, c)
			c.regionPool.addCell(now, c)
		}
	}
	if total.relayCount == 0 {
		return
	}
	var sum shares
	for _, c := range active {
		s := &c.shares
		// A cell without relays has no users, but rendezvous hashing assigns it the mean of its region.
		s.demand = max(float64(c.summary.UserCount), float64(c.regionPool.userCount)/float64(c.regionPool.cellCount)) + userCountPrior
		s.relays = float64(c.summary.SupplyCount) / float64(total.relayCount)
		if s.capacity = s.relays; total.userCount > 0 && total.capacity > 0 {
			s.capacity = min(max(float64(c.summary.Capacity)/total.capacity, s.relays/maxCapacityRatio), s.relays*maxCapacityRatio)
		}
		sum.demand, sum.capacity = sum.demand+s.demand, sum.capacity+s.capacity
	}
	for _, c := range active {
		s, region := &c.shares, &c.regionPool.shares
		s.demand, s.capacity = s.demand/sum.demand, s.capacity/sum.capacity
		if s.load = s.demand; total.isLoaded() {
			s.load = c.meanLoad / total.load
		}
		*region = shares{region.demand + s.demand, region.load + s.load, region.relays + s.relays, region.capacity + s.capacity}
	}
}

// countSupply returns the number of relays that count for balancing.
func (r *Registry) countSupply(now machine.Time) (count int) {
	unprovenCounts := map[addressGroup]int{}
	for _, relay := range r.relays {
		if r.countByGroup[relay.group] > maxUnprovenGroupCount && !relay.State.GetSnapshot(now).Proven {
			if unprovenCounts[relay.group]++; unprovenCounts[relay.group] > maxUnprovenGroupCount {
				continue
			}
		}
		if relay.isConfirmed {
			count++
		}
	}
	return count
}

// SetUsage updates the cell's headroom and the Redirector. It supplies usage.SupplyRatio itself.
func (r *Registry) SetUsage(now machine.Time, userCount int, usage placement.Usage) {
	f := &r.fleet
	usage.SupplyRatio, usage.IsImpaired = f.own.shares.getSupplyRatio(), usage.IsImpaired && !f.pool.isImpairmentShared()
	r.headroom = r.headroomEstimator.Update(now, usage)
	summary := discovery.CellSummary{RelayCount: len(r.relays), Headroom: r.headroom, Draining: r.balancer.isDraining}
	fleet := placement.Fleet{
		Manifest: r.config.Manifest, Own: f.own.describeCell(&summary), Others: make([]placement.Cell, 0, len(f.cells)+1),
		IsIsolated: now.Sub(f.lastUpdateTime) >= summaryLifetime, IsImpaired: usage.IsImpaired, UserCount: userCount, RelayCount: len(r.relays),
	}
	for _, c := range f.cells {
		if c != f.own && c.isReported(now) && c.summary.ProtocolVersion == wire.ProtocolVersion {
			fleet.Others = append(fleet.Others, c.describeCell(&c.summary))
		}
	}
	r.Redirector.SetFleet(fleet)
}

func (c *cellView) describeCell(summary *discovery.CellSummary) placement.Cell {
	return placement.Cell{Gateway: c.Gateway, Region: c.Region, State: summary.GetState(), Headroom: summary.Headroom}
}
