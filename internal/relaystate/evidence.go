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
	// lossReportCount is the number of distinct users whose loss is averaged.
	lossReportCount = 16
	congestionLoss  = 0.08
	exclusionLoss   = 0.15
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

type lossReport struct {
	user     wire.UserID
	fraction float32
}

// evidence holds at most one entry per user in each table, which bounds every user's influence.
type evidence struct {
	// witnesses has one bit set, by hash, for each user who confirmed data.
	witnesses      uint64
	accusations    []accusation
	lossReports    []lossReport
	exclusionCount int
	// lossyReportCount counts the users who reported loss since the last rate decrease for loss.
	lossyReportCount int
	// lossDecreaseCount counts the consecutive rate decreases that did not end the loss.
	lossDecreaseCount int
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
		r.cell.exclusionCount.Add(1)
	}
}

// reportLoss replaces user's loss fraction. Loss that several users share
// lowers the relay's rate, and loss that lower rates do not end excludes the relay.
func (r *Relay) reportLoss(now machine.Time, user wire.UserID, fraction float32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e := &r.evidence
	if fraction < 0.5 {
		e.witnesses |= 1 << (uint64(user) * 0x9e3779b97f4a7c15 >> 58)
	}
	index := slices.IndexFunc(e.lossReports, func(report lossReport) bool { return report.user == user })
	if fraction > congestionLoss && (index < 0 || e.lossReports[index].fraction <= congestionLoss) {
		e.lossyReportCount++
	}
	if index >= 0 || len(e.lossReports) == lossReportCount {
		index = max(index, 0)
		e.lossReports = slices.Delete(e.lossReports, index, index+1)
	}
	e.lossReports = append(e.lossReports, lossReport{user, fraction})

	loss := e.getPooledLoss()
	r.lossPermille.Store(int32(loss * 1000))
	switch {
	case loss < congestionLoss:
		e.lossDecreaseCount = 0
	case e.lossyReportCount < minAccuserCount:
	case loss > exclusionLoss && e.lossDecreaseCount >= 3:
		r.exclude(now)
	default:
		e.lossyReportCount = 0
		e.lossDecreaseCount++
		r.uplink.controller.Decrease(now, &r.Pacer, r.Pacer.GetRate().Scale(0.85), r.uplink.rtt)
	}
}

// getPooledLoss averages the reports without the two worst, which may come from
// hostile users or from users with a bad link of their own.
func (e *evidence) getPooledLoss() float32 {
	var sum, worst, secondWorst float32
	for _, report := range e.lossReports {
		sum += report.fraction
		worst, secondWorst = max(worst, report.fraction), max(secondWorst, min(worst, report.fraction))
	}
	return max(sum-worst-secondWorst, 0) / float32(max(len(e.lossReports)-2, 4))
}
