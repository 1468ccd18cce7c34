package registry

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A cell is starved once its share of relays and of capacity has been below
	// starvedRatio of its share of demand for starvedDuration, and until either
	// reaches recoveredRatio.
	starvedRatio    = 0.5
	recoveredRatio  = 0.9
	starvedDuration = 3 * time.Second
	// For restartDuration after a drain or starvation any share below recoveredRatio counts,
	// because a fast restart keeps some of the relays, and returning users raise the demand.
	restartDuration = 10 * time.Second
	// moveShare is the fraction of a cell's relays that may move per second.
	moveShare         = 0.03
	minMovesPerSecond = 2
	// heavyLoadRatio times the mean load separates the few relays that carry much of a cell's traffic.
	heavyLoadRatio = 4
	// drainBurstShare is the fraction that moves as soon as a drain starts,
	// because new flows go to the other cells from then on.
	drainBurstShare = 0.25
	// While it has flows, a draining cell keeps drainHeadroom times its load in
	// capacity, and up to drainRetainedShare of its relays, in proportion to the
	// remaining flows but no fewer than minRetainedCount.
	drainHeadroom      = 1.5
	drainRetainedShare = 0.5
	minRetainedCount   = 12
	// moveTimeout is how long a redirected relay is unlisted while it stays registered.
	moveTimeout = 5 * time.Second
	// moveRetryInterval is the time before such a relay is redirected again.
	moveRetryInterval = 30 * time.Second
)

// balancer holds the budgets of placement and the state of a drain.
type balancer struct {
	diversions, exceptions, moves machine.TokenBucket
	isDraining                    bool
	// drainRelayCount and drainFlowCount are the cell's size at the start of the drain.
	drainRelayCount, drainFlowCount int
}

func (r *Relay) isMoving(now machine.Time) bool {
	return r.moveTime != 0 && now.Sub(r.moveTime) < moveTimeout
}

// StartDrain sends arriving relays to other cells, and registered ones as the
// remaining flows stop needing them. Without another open cell all relays stay.
func (r *Registry) StartDrain(now machine.Time) {
	if r.balancer.isDraining {
		return
	}
	r.balancer = balancer{isDraining: true, drainRelayCount: r.BuildTable(now).Summary.RelayCount, drainFlowCount: r.fleet.own.summary.FlowCount}
	r.balanceCells(now)
}

// Close redirects all relays to other cells, which saves them the failover
// timeout. The gateway calls it just before it exits.
func (r *Registry) Close(now machine.Time) {
	r.balancer.isDraining = true
	for _, relay := range r.relays {
		r.moveRelay(now, relay)
	}
}

func (r *Registry) balanceCells(now machine.Time) {
	r.fleet.computeShares(now)
	r.updateUserRouter(now)
	hasStarvedCell := false
	for _, c := range r.fleet.cells {
		c.updateStarvation(now, r.fleet.userCount > 0)
		hasStarvedCell = hasStarvedCell || c.isStarved(now)
	}
	switch own := r.fleet.own; {
	case r.balancer.isDraining:
		initialCount := float64(r.balancer.drainRelayCount)
		perSecond := max(minMovesPerSecond, moveShare*initialCount)
		r.moveSurplus(now, r.computeRetainedCount(now), machine.RateLimit{PerSecond: perSecond, Burst: max(perSecond, drainBurstShare*initialCount)})
	case hasStarvedCell && own.demandShare > 0:
		perSecond := max(minMovesPerSecond, moveShare*float64(len(r.relays)))
		fairCount := max(1, int(math.Round(own.demandShare*float64(r.fleet.relayCount))))
		r.moveSurplus(now, fairCount, machine.RateLimit{PerSecond: perSecond, Burst: perSecond})
	}
}

// hasShare reports whether the cell's share of relays or of capacity reaches ratio times its share of demand.
func (c *cellView) hasShare(ratio float64) bool {
	return max(c.relayShare, c.capacityShare) >= ratio*c.demandShare
}

func (c *cellView) isStarved(now machine.Time) bool {
	return c.starvedTime != 0 && now.Sub(c.starvedTime) >= starvedDuration
}

// updateStarvation applies the hysteresis. In a fleet without users only an empty cell is starved.
func (c *cellView) updateStarvation(now machine.Time, hasUsers bool) {
	threshold := starvedRatio
	if c.isStarved(now.Add(-tickInterval)) {
		c.restartTime = now
	}
	if now.Sub(c.restartTime) < restartDuration {
		threshold = recoveredRatio
	}
	switch {
	case c.hasShare(threshold):
		c.starvedTime = 0
	case c.starvedTime == 0 && (hasUsers || c.summary.RelayCount == 0):
		c.starvedTime = now
	}
}

// computeRetainedCount returns the number of relays that a draining cell keeps.
func (r *Registry) computeRetainedCount(now machine.Time) int {
	maxCount := math.Ceil(drainRetainedShare * float64(r.balancer.drainRelayCount))
	if !r.fleet.own.isReported(now) || !r.fleet.own.summary.Draining {
		return int(maxCount)
	}
	flowCount := r.fleet.own.summary.FlowCount
	if flowCount == 0 {
		return 0
	}
	return int(min(max(maxCount*float64(flowCount)/float64(max(r.balancer.drainFlowCount, 1)), minRetainedCount), maxCount))
}

type moveCandidate struct {
	relay    *Relay
	snapshot relaystate.Snapshot
	// rank is the candidate's quantile of use among relays of its reachability.
	rank float64
}

func (c moveCandidate) getUtilization() float64 {
	return float64(c.snapshot.Load) / float64(max(c.snapshot.Capacity, 1))
}

// sortMoveCandidates interleaves the NAT classes, because a cell cannot run on symmetric relays alone.
// Only a drain puts the least used relays first: they are
// the slowest, and returning users would overload a cell that has no others. Otherwise the order is
// random, except that relays with a load above heavyLoad come last, because the open flows stay in this cell.
func (r *Registry) sortMoveCandidates(candidates []moveCandidate, heavyLoad wire.Rate) {
	if r.balancer.isDraining {
		slices.SortStableFunc(candidates, func(a, b moveCandidate) int {
			return cmp.Or(cmp.Compare(a.getUtilization(), b.getUtilization()), cmp.Compare(a.snapshot.AttachmentCount, b.snapshot.AttachmentCount))
		})
	} else {
		r.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		slices.SortStableFunc(candidates, func(a, b moveCandidate) int {
			return cmp.Compare(max(a.snapshot.Load, heavyLoad), max(b.snapshot.Load, heavyLoad))
		})
	}
	var classSizes, classIndexes [wire.ReachabilitySymmetric + 1]float64
	for _, candidate := range candidates {
		classSizes[candidate.relay.getReachability()]++
	}
	for index := range candidates {
		class := candidates[index].relay.getReachability()
		candidates[index].rank = (classIndexes[class] + 0.5) / classSizes[class]
		classIndexes[class]++
	}
	slices.SortStableFunc(candidates, func(a, b moveCandidate) int { return cmp.Compare(a.rank, b.rank) })
}

// moveSurplus redirects the relays above retainedCount, within limit. Excluded
// relays stay, because a move would discard the evidence against them.
func (r *Registry) moveSurplus(now machine.Time, retainedCount int, limit machine.RateLimit) {
	var candidates []moveCandidate
	var capacity, load wire.Rate
	usableCount := 0
	for _, relay := range r.relays {
		snapshot := relay.State.GetSnapshot(now)
		if load += snapshot.Load; relay.isMoving(now) || !relay.isConfirmed || snapshot.Excluded || snapshot.Silent {
			continue
		}
		usableCount++
		capacity += snapshot.Capacity
		if relay.moveTime == 0 || now.Sub(relay.moveTime) >= moveRetryInterval {
			candidates = append(candidates, moveCandidate{relay: relay, snapshot: snapshot})
		}
	}
	r.sortMoveCandidates(candidates, heavyLoadRatio*load/wire.Rate(max(usableCount, 1)))
	for _, candidate := range candidates {
		// Bulk flows use any capacity, so the load cannot hold back the first burst.
		isPastBurst := float64(usableCount) <= (1-drainBurstShare)*float64(r.balancer.drainRelayCount)
		isNeeded := isPastBurst && retainedCount > 0 && capacity-candidate.snapshot.Capacity < load.Scale(drainHeadroom)
		if usableCount <= retainedCount || isNeeded || now < r.balancer.moves.GetAvailableTime(limit, 1) {
			return
		}
		if r.moveRelay(now, candidate.relay) {
			r.balancer.moves.Take(now, limit, 1)
			usableCount--
			capacity -= candidate.snapshot.Capacity
		}
	}
}

// moveRelay redirects relay to the smallest cell that needs it, and reports whether there is one.
func (r *Registry) moveRelay(now machine.Time, relay *Relay) bool {
	cells := slices.DeleteFunc(r.listOpenCells(now, relay.Address.Addr()), func(c *cellView) bool {
		return c == r.fleet.own || !r.balancer.isDraining && !c.isStarved(now)
	})
	target := selectSmallestCell(now, cells, relay.group)
	if target == nil {
		return false
	}
	target.recordPlacement(now)
	r.counters.MovedCount++
	r.config.Logger.Debug("moving relay", "relay", relay.ID, "gateway", target.id)
	relay.moveTime = now
	relay.redirect = placement{target.id, r.issueTicket(now, ticketSubject{relay.ID, relay.Address.Addr(), target.id})}
	r.sendMessage(relay, relay.redirect.buildRedirect())
	return true
}
