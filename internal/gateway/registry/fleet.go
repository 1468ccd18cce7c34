package registry

import (
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// summaryLifetime is how long a summary shows that its gateway is alive.
	summaryLifetime = 2 * time.Second
	// discoveryDuration is how long summaries must have been arriving before a
	// gateway without one is considered down rather than about to publish.
	discoveryDuration = 5 * time.Second
	// reportDelay bounds the time from a placement to its appearance in a summary.
	reportDelay = 3 * time.Second
	// userCountPrior is added to each cell's demand, so that a few users move no relay.
	userCountPrior = 20
	// maxCapacityRatio bounds a cell's mean relay capacity relative to the fleet's.
	// Capacity is measured only under load, so an unused cell underreports it.
	maxCapacityRatio = 1.5
	// loadAveragingDuration is the time constant of a cell's mean load.
	loadAveragingDuration = 20 * time.Second
	// minUtilization is the fleet's load per capacity from which load affects placement.
	minUtilization = 0.25
)

// cellView is what this gateway knows about one cell, its own included.
type cellView struct {
	id               wire.GatewayID
	hasIPv4, hasIPv6 bool
	summary          discovery.CellSummary
	summaryTime      machine.Time
	meanLoad         float64
	// expectedRelayCount includes this gateway's placements up to placementTime.
	expectedRelayCount int
	placementTime      machine.Time

	// The cell's fractions of the fleet's demand, load, relays and capacity. They are
	// zero unless the cell is active.
	demandShare, loadShare, relayShare, capacityShare float64
	// starvedTime is the start of the current large deficit, or zero.
	starvedTime machine.Time
	// restartTime is the end of the cell's last drain or starvation.
	restartTime machine.Time
}

func (c *cellView) isReported(now machine.Time) bool {
	return c.summaryTime != 0 && now.Sub(c.summaryTime) < summaryLifetime
}

// isActive reports whether the cell is known to be alive and to take new users.
func (c *cellView) isActive(now machine.Time) bool { return c.isReported(now) && !c.summary.Draining }

func (c *cellView) estimateRelayCount(now machine.Time) int {
	if c.isReported(now) && now.Sub(c.placementTime) >= reportDelay {
		return c.summary.RelayCount
	}
	return max(c.summary.RelayCount, c.expectedRelayCount)
}

func (c *cellView) recordPlacement(now machine.Time) {
	c.expectedRelayCount, c.placementTime = c.estimateRelayCount(now)+1, now
}

// fleetView holds one cellView per gateway, in manifest order.
type fleetView struct {
	cells     []*cellView
	cellsByID map[wire.GatewayID]*cellView
	// own is not in cells if the manifest does not list this gateway.
	own *cellView
	// Summaries have arrived without a gap from firstUpdateTime to lastUpdateTime.
	firstUpdateTime, lastUpdateTime machine.Time
	// The totals cover the active cells.
	activeCount, userCount, relayCount int
}

func (f *fleetView) findCell(id wire.GatewayID) *cellView { return f.cellsByID[id] }

// isComplete reports whether every live gateway should have a summary.
func (f *fleetView) isComplete(now machine.Time) bool {
	return now.Sub(f.lastUpdateTime) < summaryLifetime/2 && f.lastUpdateTime.Sub(f.firstUpdateTime) >= discoveryDuration
}

// SetManifest replaces the list of gateways.
func (r *Registry) SetManifest(manifest *identity.Manifest) {
	r.config.Manifest = manifest
	cells := make([]*cellView, len(manifest.Gateways))
	for index, entry := range manifest.Gateways {
		view := r.fleet.findCell(entry.ID)
		if view == nil {
			view = &cellView{id: entry.ID}
		}
		view.hasIPv4, view.hasIPv6 = false, false
		for _, address := range entry.Addresses {
			view.hasIPv4, view.hasIPv6 = view.hasIPv4 || address.Addr().Is4(), view.hasIPv6 || address.Addr().Is6()
		}
		cells[index] = view
	}
	r.fleet.cells, r.fleet.cellsByID = cells, make(map[wire.GatewayID]*cellView, len(cells))
	for _, view := range cells {
		r.fleet.cellsByID[view.id] = view
	}
	if r.fleet.own = r.fleet.findCell(r.config.Gateway); r.fleet.own == nil {
		r.fleet.own = &cellView{id: r.config.Gateway}
	}
}

// SetCells records the live cells' summaries from one directory replica.
func (r *Registry) SetCells(now machine.Time, cells []discovery.CellSummary) {
	f := &r.fleet
	if now.Sub(f.lastUpdateTime) >= summaryLifetime {
		f.firstUpdateTime = now
	}
	f.lastUpdateTime = now
	for _, summary := range cells {
		if view := f.findCell(summary.Gateway); view != nil {
			if view.summary.Draining && !summary.Draining {
				view.restartTime = now
			}
			view.meanLoad += (float64(summary.Load) - view.meanLoad) * min(now.Sub(view.summaryTime).Seconds()/loadAveragingDuration.Seconds(), 1)
			view.summary, view.summaryTime = summary, now
		}
	}
	f.computeShares(now)
}

func (f *fleetView) computeShares(now machine.Time) {
	var active []*cellView
	var totalCapacity, totalLoad, demandSum, capacitySum float64
	f.userCount, f.relayCount = 0, 0
	for _, c := range f.cells {
		if c.demandShare, c.relayShare, c.capacityShare = 0, 0, 0; c.isActive(now) {
			active = append(active, c)
			f.userCount += c.summary.UserCount
			f.relayCount += c.summary.RelayCount
			totalLoad += c.meanLoad
			totalCapacity += float64(c.summary.Capacity)
		}
	}
	if f.activeCount = len(active); f.relayCount == 0 {
		return
	}
	for _, c := range active {
		// A cell without relays has no users, but rendezvous hashing assigns it the mean.
		c.demandShare = max(float64(c.summary.UserCount), float64(f.userCount)/float64(len(active))) + userCountPrior
		c.relayShare = float64(c.summary.RelayCount) / float64(f.relayCount)
		if c.capacityShare = c.relayShare; f.userCount > 0 && totalCapacity > 0 {
			c.capacityShare = min(max(float64(c.summary.Capacity)/totalCapacity, c.relayShare/maxCapacityRatio), c.relayShare*maxCapacityRatio)
		}
		demandSum += c.demandShare
		capacitySum += c.capacityShare
	}
	for _, c := range active {
		c.demandShare /= demandSum
		c.capacityShare /= capacitySum
		if c.loadShare = c.demandShare; totalLoad > minUtilization*totalCapacity {
			c.loadShare = c.meanLoad / totalLoad
		}
	}
}
