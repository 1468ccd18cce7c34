package relaystate

import (
	"slices"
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

type accusation struct {
	user wire.UserID
	time machine.Time
}

// evidence holds at most one entry per user, which bounds every user's influence.
type evidence struct {
	// witnesses has one bit set, by hash, for each user who confirmed data.
	witnesses      uint64
	accusations    []accusation
	exclusionCount int
}

// Accuse records that the relay failed user while other relays delivered, unless a pause explains it.
func (r *Relay) Accuse(now machine.Time, user *User) {
	if r.WasSilent(now) || !user.takeAccusation(now) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.evidence.accusations = append(slices.DeleteFunc(r.evidence.accusations, func(entry accusation) bool {
		return entry.user == user.ID || now.Sub(entry.time) > accusationLifetime
	}), accusation{user.ID, now})
	requiredCount := min(max(int(r.attachmentCount.Load())/attachmentsPerAccuser, minAccuserCount), maxAccuserCount)
	if len(r.evidence.accusations) >= requiredCount {
		r.exclude(now)
	}
}

func (r *Relay) exclude(now machine.Time) {
	duration := initialExclusion << min(r.evidence.exclusionCount, maxExclusionDoublings)
	r.evidence = evidence{exclusionCount: r.evidence.exclusionCount}
	if r.GetVerdict(now) == wire.VerdictNone && r.cell.exclusionQuota.Add(-1) >= 0 {
		r.evidence.exclusionCount++
		r.excludedUntil.Store(int64(now.Add(duration)))
	}
}
