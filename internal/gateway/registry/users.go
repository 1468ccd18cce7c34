package registry

import (
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// userOvercommit is how far a cell's share of users may exceed its share of
	// capacity. Relays follow users, so without it neither would move first.
	userOvercommit = 1.25
	// userReturnDuration is the time constant with which a cell's spare capacity is filled.
	userReturnDuration = 4 * time.Second
	// maxReturnShare is the fraction of a mean cell's users that may return per second. Each needs a lookup.
	maxReturnShare = 0.08
)

// userQuota is the rate at which this gateway may send users to one active cell.
type userQuota struct {
	// limit is zero while the cell has no spare capacity.
	limit  machine.RateLimit
	bucket machine.TokenBucket
}

// userRouter is the part of the fleet view that all shards read.
type userRouter struct {
	mutex      sync.Mutex
	manifest   *identity.Manifest
	quotas     map[wire.GatewayID]userQuota
	isDraining bool
}

func (r *Registry) updateUserRouter(now machine.Time) {
	f, router := &r.fleet, &r.userRouter
	router.mutex.Lock()
	defer router.mutex.Unlock()
	quotas := map[wire.GatewayID]userQuota{}
	for _, c := range f.cells {
		if c == f.own || !c.isActive(now) || c.summary.RelayCount == 0 {
			continue
		}
		quota := userQuota{bucket: router.quotas[c.id].bucket}
		supplyShare := c.capacityShare
		if c.loadShare < c.capacityShare {
			// A refilled cell has the slower relays, but its users leave their open flows behind.
			supplyShare = max(supplyShare, (supplyShare+c.relayShare)/2)
		}
		spareUserCount := userOvercommit*supplyShare*float64(f.userCount+userCountPrior) - float64(c.summary.UserCount)
		// The first relays of a refilling cell are too few for a window.
		if spareUserCount >= 1 && c.hasShare(starvedRatio) && !c.summary.Saturated {
			// Every user starts with the cell's public relays, of which a refilling cell has few.
			maxPerSecond := maxReturnShare * (min(c.relayShare, 1/float64(f.activeCount))*float64(f.userCount) + userCountPrior)
			perSecond := min(spareUserCount/userReturnDuration.Seconds(), maxPerSecond) / float64(max(f.activeCount-1, 1))
			quota.limit = machine.RateLimit{PerSecond: perSecond, Burst: max(1, perSecond)}
		}
		quotas[c.id] = quota
	}
	router.manifest, router.quotas, router.isDraining = r.config.Manifest, quotas, r.balancer.isDraining
}

// PickUserRedirect returns the gateway that user should open new flows at, or
// zero to stay. That is the first active cell in the user's rendezvous order, at
// a rate proportional to its spare capacity, or at once during a drain. It is goroutine-safe.
func (r *Registry) PickUserRedirect(now machine.Time, user wire.UserID) wire.GatewayID {
	router := &r.userRouter
	router.mutex.Lock()
	defer router.mutex.Unlock()
	if len(router.quotas) == 0 {
		return 0
	}
	for _, gateway := range router.manifest.RankGateways(uint64(user)) {
		quota, isActive := router.quotas[gateway]
		switch {
		case gateway == r.config.Gateway && !router.isDraining:
			return 0
		case !isActive:
		case router.isDraining || quota.limit.PerSecond > 0 && quota.bucket.Take(now, quota.limit, 1):
			router.quotas[gateway] = quota
			return gateway
		default:
			return 0
		}
	}
	return 0
}
