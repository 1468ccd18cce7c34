package registry

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
)

const (
	// Other cells refill one for refillDuration after its drain has ended, or its
	// supply ratio has been below placement.MinSupplyRatio for shortageDuration.
	shortageDuration = 3 * time.Second
	refillDuration   = time.Minute
	// refillTimeConstant is the time in which all donors together would send a deficit.
	// It is several times the age of a summary, so that the moves in progress cause no overshoot.
	refillTimeConstant = 4 * time.Second
	// refillTolerance is the fraction of its share that a refilled cell may lack.
	refillTolerance = 0.03
	// maxRefillRatio times its share of relays go to a cell whose relays are slower than the others'.
	maxRefillRatio = 1.15
)

// updateRefill starts a refill. In a fleet without users only an empty cell needs one.
func (c *cellView) updateRefill(now machine.Time, hasUsers bool) {
	switch {
	case c.shares.getSupplyRatio() >= placement.MinSupplyRatio || !hasUsers && c.summary.SupplyCount > 0:
		c.shortageStart = 0
	case c.shortageStart == 0:
		c.shortageStart = now
	case now.Sub(c.shortageStart) >= shortageDuration:
		c.refillUntil = now.Add(refillDuration)
	}
}

// getDonorPool returns c's region, or the fleet if all cells of that region are being refilled.
func (f *fleetView) getDonorPool(c *cellView) *cellPool {
	if c.regionPool.donorCount > 0 {
		return c.regionPool
	}
	return &f.pool
}

// computeFairCount returns c's share of the relays of pool, once the mean number of users has returned to it.
func (c *cellView) computeFairCount(pool *cellPool) float64 {
	if c.shares.demand == 0 {
		return 0
	}
	demand := max(c.shares.demand, pool.shares.demand/float64(pool.cellCount))
	return float64(pool.relayCount) * demand / (pool.shares.demand + demand - c.shares.demand)
}

// needsRelaysMoreThan reports whether c is short of headroom and more utilized than target, which has some.
// The open flows of returning users stay in c, so the numbers of users do not show that.
func (c *cellView) needsRelaysMoreThan(target *cellView) bool {
	own, other := &c.summary, &target.summary
	return own.Headroom < placement.ReturnHeadroom && other.Headroom > 0 && float64(own.Load)*float64(other.Capacity) >= float64(other.Load)*float64(own.Capacity)
}

// computeRefillCount returns this gateway's part of the relays that c lacks. Each donor gives the same fraction of its own.
func (f *fleetView) computeRefillCount(now machine.Time, c *cellView) float64 {
	pool, own := f.getDonorPool(c), f.own
	switch {
	case now >= c.refillUntil || c == own || pool != &f.pool && pool != own.regionPool || own.summary.SupplyCount < 2:
		return 0
	case c.summary.Impaired && !f.pool.isImpairmentShared(), own.needsRelaysMoreThan(c):
		return 0
	}
	fairCount, count := c.computeFairCount(pool), float64(c.summary.SupplyCount)
	if pool.isLoaded() && c.shares.capacity > 0 {
		fairCount *= min(max(c.shares.relays/c.shares.capacity*pool.shares.capacity/pool.shares.relays, 1), maxRefillRatio)
	}
	ownCount := float64(own.summary.SupplyCount)
	isOwnPoorer := (ownCount-1)*fairCount*pool.shares.demand < count*float64(pool.relayCount)*own.shares.demand
	if count >= (1-refillTolerance)*fairCount || fairCount-count < 0.5 && count > 0 || isOwnPoorer {
		return 0
	}
	return (fairCount - count) * ownCount / max(float64(pool.donorRelayCount), float64(pool.relayCount)/2, ownCount)
}

// refillCells moves registered relays to the cells that are being refilled.
func (r *Registry) refillCells(now machine.Time) {
	var targets []placement.Cell
	var totalCount float64
	for _, c := range r.fleet.cells {
		if count := r.fleet.computeRefillCount(now, c); count > 0 {
			targets, totalCount = append(targets, c.withWeight(count)), totalCount+count
		}
	}
	perSecond := min(totalCount/refillTimeConstant.Seconds(), max(minMovesPerSecond, moveShare*float64(len(r.relays))))
	// The credit starts at a random fraction, so that the donors of less than one relay each add up to the deficit.
	if r.balancer.refillCredit += perSecond * tickInterval.Seconds(); r.balancer.refillCredit < 1 || len(targets) == 0 {
		return
	}
	moveCount := int(r.balancer.refillCredit)
	r.balancer.refillCredit -= float64(moveCount)
	type move struct {
		relay  *Relay
		target *cellView
		// rankChange is negative if target is nearer to relay than this gateway is, and positive if it is farther.
		rankChange int
	}
	var moves []move
	for _, candidate := range r.listMoveCandidates(now).candidates {
		preference := candidate.relay.registration.Preference
		target := r.fleet.findCell(placement.SelectCell(targets, uint64(candidate.relay.group), preference).Gateway)
		if change := cmp.Compare(preference.GetRank(target.Region), preference.GetRank(r.fleet.own.Region)); change <= 0 || target.needsDistantRelays(now) {
			moves = append(moves, move{candidate.relay, target, change})
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return a.rankChange - b.rankChange })
	for _, next := range moves[:min(len(moves), moveCount)] {
		r.moveRelay(now, next.relay, next.target)
	}
}

// needsDistantRelays reports a shortage that the nearer relays have not ended.
func (c *cellView) needsDistantRelays(now machine.Time) bool {
	return c.shortageStart != 0 && now.Sub(c.shortageStart) > shortageDuration+3*refillTimeConstant
}
