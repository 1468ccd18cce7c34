package relaystate

import (
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	accusationLifetime = 90 * time.Second
	minAccuserCount    = 3
	maxAccuserCount    = 32
	// attachmentsPerAccuser raises the number of accusers needed for a popular relay.
	attachmentsPerAccuser = 16
	initialExclusion      = time.Minute
	maxExclusionDoublings = 5
	// timeoutLifetime covers the probes that separate a path's timeout from its accusation.
	timeoutLifetime = 2500 * time.Millisecond
)

// accusationLimit bounds one user's accusations over all relays. An honest
// user meets a live relay that drops data a few times an hour.
var accusationLimit = machine.RateLimit{PerSecond: 1.0 / 120, Burst: 2}

// User is the identity under which all sessions of one credential give evidence.
type User struct {
	ID wire.UserID

	mutex       sync.Mutex
	accusations machine.TokenBucket
}

func (u *User) takeAccusation(now machine.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.accusations.Take(now, accusationLimit, 1)
}

type evidence struct {
	// witnesses has one bit set, by hash, for each user who confirmed data.
	witnesses      uint64
	accusations    userReports[struct{}]
	exclusionCount int
}

// Accuse records that the relay failed user while other relays delivered, unless a pause explains it.
// The cell's congestion explains it only for a relay through which packets reach the gateway.
func (r *Relay) Accuse(now machine.Time, user *User) {
	if r.WasSilent(now) || r.cell.isCongested(now) && r.attachmentCount.Load() > 0 || !user.takeAccusation(now) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evidence.accusations.removeExpired(now, accusationLifetime)
	r.evidence.accusations.add(now, user.ID, struct{}{}, maxAccuserCount)
	requiredCount := min(max(int(r.attachmentCount.Load())/attachmentsPerAccuser, minAccuserCount), maxAccuserCount)
	if len(r.evidence.accusations) >= requiredCount {
		r.exclude(now)
	}
}

func (r *Relay) exclude(now machine.Time) {
	duration := initialExclusion << min(r.evidence.exclusionCount, maxExclusionDoublings)
	r.evidence = evidence{exclusionCount: r.evidence.exclusionCount}
	if r.GetCloseReason(now) == wire.PathOpen && r.cell.exclusionQuota.Add(-1) >= 0 {
		r.evidence.exclusionCount++
		r.excludedUntil.Store(int64(now.Add(duration)))
		// An exclusion must not refill the time for which silence excuses the relay.
		r.silenceBudget.Take(now.Add(duration), silenceLimit, silenceLimit.Burst)
	}
}

// ReportTimeout records that a data packet of this user is overdue.
func (a *Attachment) ReportTimeout(now machine.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.timeouts.removeExpired(now, timeoutLifetime)
	a.timeouts.add(now, a.user.ID, struct{}{}, minAccuserCount)
	a.timeoutCount.Store(int32(len(a.timeouts)))
}

// ReportConfirmation records that a user confirmed a packet of the size of data.
func (r *Relay) ReportConfirmation() {
	if r.timeoutCount.Load() > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.clearTimeouts()
	}
}

// isSuspect reports whether data has stopped arriving for several users. Other sessions
// then need not lose a window each before the accusations arrive. It is no reason, so a pause does not excuse it.
func (r *Relay) isSuspect() bool { return r.timeoutCount.Load() >= minAccuserCount }

func (r *Relay) clearTimeouts() {
	r.timeouts = r.timeouts[:0]
	r.timeoutCount.Store(0)
}

func (r *Relay) ageTimeouts(now machine.Time) {
	if count := len(r.timeouts); count > 0 && now.Sub(r.timeouts[count-1].time) > timeoutLifetime {
		r.clearTimeouts()
	}
}
