package gateway

import (
	"math"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// A new user's attaches and probes cross the relays outside their pacers. All counts are per Mbit/s of the cell's capacity.
const (
	// Up to uncrowdedUsersPerMbit, users may all arrive at once, as they do after a gateway's failure.
	uncrowdedUsersPerMbit = 6
	// Further ones arrive at arrivalsPerMbit per second.
	arrivalsPerMbit = 1.4
	// At maxUsersPerMbit, the smallest windows fill the relays' tables of attachments.
	maxUsersPerMbit = 40
	// minCapacity applies to a smaller cell, and to one whose relays have not been measured yet.
	minCapacity = 32 * wire.Mbit
	// arrivalBurst is the time for which a crowded cell saves unused admissions.
	arrivalBurst = 500 * time.Millisecond
	// connectDuration is the time from a handshake until the cell's table counts the user.
	connectDuration = 2 * time.Second
	// The retry time of a refused user is within these bounds.
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// sessionAdmission paces the arrival of new users in a crowded cell. It is safe for concurrent use.
type sessionAdmission struct {
	mutex sync.Mutex
	// capacityMbit is zero before the first update.
	capacityMbit float64
	// arrivalCount is a decaying count of the admitted users that userCount may still lack.
	userCount, arrivalCount float64
	arrivals                machine.TokenBucket
	// lastRetryAt is the latest retry time that a refused user has.
	lastRetryAt, updatedAt machine.Time
}

// update returns an estimate of the users who wait for their retry time.
func (a *sessionAdmission) update(now machine.Time, capacity wire.Rate, userCount int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.capacityMbit, a.userCount = float64(max(capacity, minCapacity))/float64(wire.Mbit), float64(userCount)
	a.arrivalCount *= math.Exp(-now.Sub(a.updatedAt).Seconds() / connectDuration.Seconds())
	a.updatedAt = now
	return int(max(a.lastRetryAt.Sub(now), 0).Seconds() * arrivalsPerMbit * a.capacityMbit)
}

// admitArrival returns zero if a new user may have a session, or else the time after which it should try again.
// Refused users get consecutive times at the permitted rate, so most of them need one retry.
func (a *sessionAdmission) admitArrival(now machine.Time) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rate, userCount := arrivalsPerMbit*a.capacityMbit, a.userCount+a.arrivalCount
	limit := machine.RateLimit{PerSecond: rate, Burst: rate * arrivalBurst.Seconds()}
	if a.capacityMbit == 0 || userCount < uncrowdedUsersPerMbit*a.capacityMbit || userCount < maxUsersPerMbit*a.capacityMbit && a.arrivals.Take(now, limit, 1) {
		a.arrivalCount++
		return 0
	}
	a.lastRetryAt = min(max(a.lastRetryAt.Add(time.Duration(float64(time.Second)/rate)), now.Add(minRetryDelay)), now.Add(maxRetryDelay))
	return a.lastRetryAt.Sub(now)
}

// admitSession returns the refusal of user's handshake, or the zero value. It is safe for concurrent use.
func (g *Gateway) admitSession(now machine.Time, user wire.UserID) handshake.Refusal {
	switch {
	case g.isDraining.Load():
		return handshake.Refusal{Reason: wire.ReasonDraining}
	case g.sessionCount.Load() >= int64(g.config.Limits.MaxSessionCount):
		return handshake.Refusal{Reason: wire.ReasonOverloaded}
	}
	if delay := g.users.admitUser(now, user, g.config.Limits.UserRate); delay > 0 {
		return handshake.Refusal{Reason: wire.ReasonOverloaded, RetryAfter: delay}
	}
	return handshake.Refusal{}
}
