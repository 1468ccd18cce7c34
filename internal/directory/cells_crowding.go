package directory

import (
	"math"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
)

const (
	// A region is crowded above maxUsersPerRelay, which a mean relay carries at their peak load, and crowdedRatio times the fleet's users per relay.
	maxUsersPerRelay, crowdedRatio = 4, 1.5
	// arrivalDelay is the mean time from a user's assignment until its gateway's summary counts it.
	arrivalDelay = 2 * time.Second
)

// arrivalCounter estimates the users who have been assigned to a cell and are not yet in its summary.
type arrivalCounter struct {
	mutex     sync.Mutex
	count     float64
	updatedAt machine.Time
}

// addArrivals returns the estimate after count further assignments.
func (a *arrivalCounter) addArrivals(now machine.Time, count float64) float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.count, a.updatedAt = a.count*math.Exp(min(a.updatedAt.Sub(now).Seconds(), 0)/arrivalDelay.Seconds())+count, now
	return a.count
}

type population struct{ userCount, relayCount float64 }

// markCrowdedRegions sends the further users of a region to those that have the relays for them. In a surge,
// the summaries would show the shortage too late. Each of the replicaCount replicas sees its part of the arrivals.
func (c *CellCache) markCrowdedRegions(now machine.Time, cells []placement.Cell, replicaCount int) {
	var fleet population
	regions := map[placement.RegionID]population{}
	for _, cell := range cells {
		if entry := c.find(cell.Gateway); entry != nil && cell.State <= placement.StateFull {
			summary, region := &entry.table.Load().Summary, regions[cell.Region]
			userCount, relayCount := float64(summary.UserCount)+float64(replicaCount)*entry.arrivals.addArrivals(now, 0), float64(summary.RelayCount)
			regions[cell.Region] = population{region.userCount + userCount, region.relayCount + relayCount}
			fleet = population{fleet.userCount + userCount, fleet.relayCount + relayCount}
		}
	}
	for index, cell := range cells {
		if region := regions[cell.Region]; region.userCount > region.relayCount*max(maxUsersPerRelay, crowdedRatio*fleet.userCount/fleet.relayCount) {
			cells[index].State = max(cell.State, placement.StateFull)
		}
	}
}
