package relaystate

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	failureReportLifetime = 90 * time.Second
	minReporterCount      = 3
	maxReporterCount      = 32
	// attachmentsPerReporter raises the number of reporters needed for a popular relay.
	attachmentsPerReporter = 16
	initialExclusion       = time.Minute
	maxExclusionDoublings  = 5
	// timeoutLifetime covers the probes that separate a path's timeout from its failure report.
	timeoutLifetime = 2500 * time.Millisecond
)

// failureReportLimit bounds one user's reports over all relays. An honest
// user meets a live relay that drops data a few times an hour.
var failureReportLimit = machine.RateLimit{PerSecond: 1.0 / 120, Burst: 2}

// User is the identity under which all sessions of one credential give evidence.
type User struct {
	ID wire.UserID

	mutex                sync.Mutex
	reports, failedPaths machine.TokenBucket
}

func (u *User) takeToken(now machine.Time, bucket *machine.TokenBucket, limit machine.RateLimit) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return bucket.Take(now, limit, 1)
}

type failureHistory struct {
	// confirmingUsers has one bit set, by hash, for each user who confirmed data.
	confirmingUsers uint64
	// reports holds the number of packets that each reporter had confirmed.
	reports        userReports[int32]
	exclusionCount int
}

// ReportFailure records that the relay failed user while other relays delivered, unless a pause or a delay explains it.
func (r *Relay) ReportFailure(now machine.Time, user *User) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFailureExplained(now) {
		return
	}
	confirmedCount := r.addFailedUser(now, user)
	if !user.takeToken(now, &user.reports, failureReportLimit) {
		return
	}
	r.failures.reports.removeExpired(now, failureReportLifetime)
	r.failures.reports.add(now, user.ID, confirmedCount, maxReporterCount)
	requiredCount := min(max(int(r.attachmentCount.Load())/attachmentsPerReporter, minReporterCount), maxReporterCount)
	if len(r.failures.reports) < requiredCount {
		return
	}
	witnessCount, minPacketCount := r.countWitnesses(now, requiredCount)
	if witnessCount == 0 || r.isBusy() && len(r.failures.reports) >= reportsPerWitness*witnessCount {
		r.exclude(now, minPacketCount)
		return
	}
	// The witnesses may collude with the relay, so it loses what deliveries have earned it: large first windows and frequent offers.
	r.unprovenUntil, r.largestTotals = now.Add(initialExclusion), [minReporterCount]confirmedTotal{}
	r.provenPacketCount.Store(0)
}

// isFailureExplained counts the cell's congestion only for a relay through which packets reach the gateway.
func (r *Relay) isFailureExplained(now machine.Time) bool {
	return r.wasPaused(now) || r.cell.isCongested(now) && r.attachmentCount.Load() > 0 || r.isOverloaded(now) || r.excuseFailure(now)
}

// isOverloaded reports whether the cell's load may explain a failure. Attaches and probes then overflow the queues of honest relays,
// and each exclusion moves their users to the others. The relay must have delivered data to several users, or in a surge have carried their packets.
func (r *Relay) isOverloaded(now machine.Time) bool {
	return r.cell.isCapacityScarce.Load() && bits.OnesCount64(r.failures.confirmingUsers) >= minConfirmingUserCount ||
		now < machine.Time(r.cell.surgeUntil.Load()) && r.attachmentCount.Load() >= minReporterCount
}

// exclude closes the paths that have confirmed fewer than witnessPacketCount packets, and admits no new ones.
func (r *Relay) exclude(now machine.Time, witnessPacketCount int32) {
	if now.Sub(machine.Time(r.excludedUntil.Load())) > initialExclusion<<maxExclusionDoublings {
		r.failures.exclusionCount = 0
	}
	duration := initialExclusion << min(r.failures.exclusionCount, maxExclusionDoublings)
	r.failures = failureHistory{exclusionCount: r.failures.exclusionCount}
	if r.GetCloseReason(now) == wire.PathOpen && r.cell.exclusionQuota.Add(-1) >= 0 {
		r.failures.exclusionCount++
		r.witnessPacketCount.Store(witnessPacketCount)
		r.excludedUntil.Store(int64(now.Add(duration)))
		// An exclusion must not refill the time for which silence excuses the relay.
		r.silenceBudget.Take(now.Add(duration), silenceLimit, silenceLimit.Burst)
	}
}

// ReportTimeout records that this user's data packet from sendTime is overdue.
func (a *Attachment) ReportTimeout(now, sendTime machine.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.timeouts.removeExpired(now, timeoutLifetime)
	a.timeouts.add(now, a.user.ID, sendTime, minReporterCount)
	a.timeoutCount.Store(int32(len(a.timeouts)))
}

// ReportConfirmation records that a user confirmed a packet of the size of data. It refutes only the timeouts of packets
// from before sendTime: a relay that starts to drop also drops acknowledgments, so its last deliveries are confirmed late.
func (r *Relay) ReportConfirmation(sendTime machine.Time) {
	if r.timeoutCount.Load() > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.timeouts = slices.DeleteFunc(r.timeouts, func(report userReport[machine.Time]) bool { return report.value <= sendTime })
		r.timeoutCount.Store(int32(len(r.timeouts)))
	}
}

// isSuspect reports whether data has stopped arriving for several users. Other sessions
// then need not lose a window each before the reports arrive. It is no reason, so a pause does not excuse it.
func (r *Relay) isSuspect() bool { return r.timeoutCount.Load() >= minReporterCount }

func (r *Relay) ageTimeouts(now machine.Time) {
	if count := len(r.timeouts); count > 0 && now.Sub(r.timeouts[count-1].time) > timeoutLifetime {
		r.timeouts = r.timeouts[:0]
		r.timeoutCount.Store(0)
	}
}
