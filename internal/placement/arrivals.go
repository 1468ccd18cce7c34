package placement

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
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
	// connectDuration is the time from an admission until the cell's table counts the user.
	connectDuration = 2 * time.Second
	minRetryDelay   = time.Second
	// MaxArrivalDelay bounds both the start delay of a directory and the retry time of a gateway.
	MaxArrivalDelay = time.Minute
)

// ArrivalPacer paces the new users of a crowded cell. Each directory replica schedules its share of them before they
// attach a relay, and the gateway enforces the same rate on their handshakes. It is safe for concurrent use.
type ArrivalPacer struct {
	mutex sync.Mutex
	// capacityMbit is zero before the first Update.
	capacityMbit float64
	// arrivalCount is a decaying count of the admitted users that userCount may still lack.
	userCount, arrivalCount float64
	admissions              machine.TokenBucket
	// queueEnd is the latest time that this pacer has given to a user, and directoryQueueEnd the latest that a directory has reported.
	queueEnd, directoryQueueEnd, updatedAt machine.Time
}

// Update sets the cell's size, which pacerCount pacers share equally.
func (p *ArrivalPacer) Update(now machine.Time, capacity wire.Rate, userCount, pacerCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacityMbit, p.userCount = float64(max(capacity, minCapacity))/float64(wire.Mbit)/float64(pacerCount), float64(userCount)/float64(pacerCount)
	p.arrivalCount *= math.Exp(-max(now.Sub(p.updatedAt), 0).Seconds() / connectDuration.Seconds())
	p.updatedAt = max(p.updatedAt, now)
}

func (p *ArrivalPacer) isBelow(usersPerMbit float64) bool {
	return p.capacityMbit == 0 || p.userCount+p.arrivalCount < usersPerMbit*p.capacityMbit
}

func (p *ArrivalPacer) getRate() float64 { return arrivalsPerMbit * p.capacityMbit }

func (p *ArrivalPacer) getInterval() time.Duration {
	return time.Duration(float64(time.Second) / p.getRate())
}

// ScheduleArrival returns the time after which a directory's new user may attach its first relay. The user does not ask again.
func (p *ArrivalPacer) ScheduleArrival(now machine.Time, random *rand.Rand) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queueEnd <= now && p.isBelow(uncrowdedUsersPerMbit) {
		p.arrivalCount++
		return 0
	}
	if p.queueEnd.Add(p.getInterval()).Sub(now) > MaxArrivalDelay {
		// The cell is full long before then, so the gateway will refuse these users. They only need to be spread.
		return MaxArrivalDelay - time.Duration(random.Int64N(int64(MaxArrivalDelay/2)))
	}
	p.queueEnd = max(p.queueEnd.Add(p.getInterval()), now.Add(-arrivalBurst))
	return max(p.queueEnd.Sub(now), 0)
}

// AdmitArrival returns zero if a gateway's new user may have a session, or else the time after which it should try again.
// Refused users get consecutive times at the permitted rate, so most of them need one retry.
func (p *ArrivalPacer) AdmitArrival(now machine.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limit := machine.RateLimit{PerSecond: p.getRate(), Burst: p.getRate() * arrivalBurst.Seconds()}
	if p.isBelow(uncrowdedUsersPerMbit) || p.isBelow(maxUsersPerMbit) && p.admissions.Take(now, limit, 1) {
		p.arrivalCount++
		return 0
	}
	p.queueEnd = min(max(p.queueEnd.Add(p.getInterval()), now.Add(minRetryDelay)), now.Add(MaxArrivalDelay))
	return p.queueEnd.Sub(now)
}

// GetQueueDelay returns the longest wait that this pacer's users have left.
func (p *ArrivalPacer) GetQueueDelay(now machine.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.queueEnd.Sub(now), 0)
}

// RecordDirectoryDelay passes a replica's GetQueueDelay to the gateway's pacer.
func (p *ArrivalPacer) RecordDirectoryDelay(now machine.Time, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.directoryQueueEnd = max(p.directoryQueueEnd, now.Add(min(delay, MaxArrivalDelay)))
}

// CountWaitingUsers returns an estimate of the users who wait for a start delay or a retry time.
func (p *ArrivalPacer) CountWaitingUsers(now machine.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int((max(p.queueEnd.Sub(now), 0) + max(p.directoryQueueEnd.Sub(now), 0)).Seconds() * p.getRate())
}
