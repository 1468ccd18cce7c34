package registry

import (
	"lirra.example/lirra/internal/machine"
)

const (
	// userCountPrior is added to each cell's users, so that a few users move no relay.
	userCountPrior = 20
	// minUtilization is the load per capacity from which load affects placement.
	minUtilization = 0.25
	// slowLoadRatio allows for a slow gateway's poorer use of its relays.
	slowLoadRatio = 1.25
	// minFlowRatio times its share of the open flows is the least need of a loaded cell, because its load falls with each relay that it loses.
	minFlowRatio = 0.6
	// needPerPressure adds the load that a backlogged cell cannot carry.
	needPerPressure = 1
	// A backlog counts in full from busyUtilization on, and not at minUtilization, where the users' links or the gateway must be its cause.
	busyUtilization = 0.6
	// The sessions of an impaired gateway wait for its rate, so its relays must be busier by impairedUtilization.
	impairedUtilization = 0.3
	// A need is at least minNeedRatio times the cell's share of the users, and at most maxNeedRatio times that or its
	// region's mean. Hostile users can inflate load, flows and backlog, but their number only with invitations.
	minNeedRatio, maxNeedRatio = 0.5, 2
	// A cell keeps minCellRelayCount relays, or minCellRatio of the mean if that is less. A lookup
	// returns all relays of a smaller cell, and its windows then look up far more often.
	minCellRelayCount, minCellRatio = 56, 0.5
	// maxCapacityRatio bounds a cell's mean relay capacity relative to the fleet's.
	maxCapacityRatio = 2
)

// cellTotals sums the summaries of active cells.
type cellTotals struct {
	cellCount, userCount, relayCount, flowCount int
	weight, load, capacity                      float64
	// userPressure is the sum of each cell's pressure times its users.
	userPressure float64
}

func (t *cellTotals) addCell(c *cellView) {
	s := &c.summary
	t.cellCount, t.userCount, t.relayCount, t.flowCount = t.cellCount+1, t.userCount+s.UserCount, t.relayCount+s.SupplyCount, t.flowCount+s.FlowCount
	t.weight, t.load, t.capacity = t.weight+s.Weight, t.load+c.meanLoad, t.capacity+float64(s.SupplyCapacity)
	t.userPressure += s.Pressure * float64(s.UserCount)
}

func (t *cellTotals) isLoaded() bool { return t.load > minUtilization*t.capacity }

func (t *cellTotals) getMeanPressure() float64 { return divide(t.userPressure, float64(t.userCount)) }

func (t *cellTotals) getMinCellRelayCount() float64 {
	return min(minCellRelayCount, minCellRatio*divide(float64(t.relayCount), float64(t.cellCount)))
}

// divide returns zero if denominator is zero.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// cellNeed is a cell's unnormalized need, and the bounds of its final fraction of the fleet's supply.
type cellNeed struct{ value, minShare, maxShare float64 }

// computeNeed weighs users and load equally. Users differ in their traffic, and the open flows of those who moved stay in their old cell.
func (f *fleetView) computeNeed(c *cellView) cellNeed {
	total, region := &f.pool, c.regionPool
	getUserShare := func(userCount float64) float64 {
		return (userCount + userCountPrior) / float64(total.userCount+userCountPrior*total.cellCount)
	}
	users := getUserShare(float64(c.summary.UserCount))
	// The users whom the weights assign to the cell arrive only after its relays.
	expectedUsers := max(users, getUserShare(float64(region.userCount)*divide(c.summary.Weight, region.weight)))
	need := expectedUsers
	if total.isLoaded() {
		load := c.meanLoad / total.load
		need = (users+load)/2 + expectedUsers - users
		if c.isSlow() {
			load *= slowLoadRatio
		}
		need = max(need, load, minFlowRatio*divide(float64(c.summary.FlowCount), float64(total.flowCount)))
	}
	utilization := divide(c.meanLoad, float64(c.summary.SupplyCapacity))
	if c.summary.Impaired {
		utilization -= impairedUtilization
	}
	pressure := min(c.meanPressure, 1) * min(max((utilization-minUtilization)/(busyUtilization-minUtilization), 0), 1)
	return cellNeed{
		value:    need * (1 + needPerPressure*pressure),
		minShare: max(minNeedRatio*users, total.getMinCellRelayCount()/float64(total.relayCount)),
		maxShare: maxNeedRatio * max(users, getUserShare(float64(region.userCount)/float64(region.cellCount))),
	}
}

// normalizeNeeds returns shares with the sum 1, which are proportional to the values as far as their bounds permit.
func normalizeNeeds(needs []cellNeed) []float64 {
	const iterationCount = 16
	var valueSum float64
	for _, need := range needs {
		valueSum += need.value
	}
	shares, scale, sum := make([]float64, len(needs)), 1/valueSum, 1.0
	for range iterationCount {
		scale, sum = scale/sum, 0
		for index, need := range needs {
			shares[index] = max(min(scale*need.value, need.maxShare), need.minShare)
			sum += shares[index]
		}
	}
	for index := range shares {
		shares[index] /= sum
	}
	return shares
}

// computeSupply returns c's unnormalized share of the capacity. Capacity is measured only
// under load, so the relays of an idle cell count as at least average.
func (f *fleetView) computeSupply(c *cellView) float64 {
	relayShare := float64(c.summary.SupplyCount) / float64(f.pool.relayCount)
	if !f.pool.isLoaded() {
		return relayShare
	}
	capacity, minShare := float64(c.summary.SupplyCapacity), relayShare/maxCapacityRatio
	if c.meanLoad <= minUtilization*capacity {
		minShare = relayShare
	}
	return min(max(divide(capacity, f.pool.capacity), minShare), relayShare*maxCapacityRatio)
}

// updateBalances computes the supply and target of every cell and region. All gateways get the same result from the same summaries.
func (f *fleetView) updateBalances(now machine.Time) {
	f.pool, f.activeCells = cellTotals{}, f.activeCells[:0]
	for _, region := range f.regionPools {
		region.cellTotals, region.supply, region.target = cellTotals{}, 0, 0
	}
	for _, c := range f.cells {
		if c.supply, c.target = 0, 0; c.isActive(now) {
			f.activeCells = append(f.activeCells, c)
			f.pool.addCell(c)
			c.regionPool.addCell(c)
		}
	}
	if f.pool.relayCount == 0 {
		return
	}
	var supplySum float64
	for _, c := range f.activeCells {
		c.supply = f.computeSupply(c)
		supplySum += c.supply
	}
	needs := make([]cellNeed, len(f.activeCells))
	for index, c := range f.activeCells {
		c.supply /= supplySum
		needs[index] = f.computeNeed(c)
	}
	for index, share := range normalizeNeeds(needs) {
		c := f.activeCells[index]
		c.target = share
		c.regionPool.supply, c.regionPool.target = c.regionPool.supply+c.supply, c.regionPool.target+share
	}
	for _, c := range f.activeCells {
		c.target *= c.regionPool.getRatio()
	}
	f.updateCorrections(now)
}
