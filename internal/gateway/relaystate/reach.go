package relaystate

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A gateway cannot tell a relay that drops some users' data from a filter in front of those users. So the failures
// of some users only lower the relay's weight, and stop counting as loss or towards an exclusion once a witness
// contradicts them. A witness is another user for whom the relay delivers. See docs/blocked-networks.md.
const (
	failedUserLifetime = 3 * time.Minute
	maxFailedUserCount = 64
	// failedLossFraction separates the loss report of a path that fails from that of a path that works.
	failedLossFraction = 0.5
	// lossWitnessAge is the age up to which a report without loss contradicts that of a path that fails.
	lossWitnessAge = time.Second
	// Among busyAttachmentCount users, one for whom the relay works soon confirms data. Fewer may all be idle.
	busyAttachmentCount = 64
)

// failedPathLimit bounds the relays whose weight one user lowers. Its burst covers the loss of a whole window.
var failedPathLimit = machine.RateLimit{PerSecond: 0.1, Burst: 24}

// ReportUnreachedPath records that no packet of user has passed the relay. Nothing proves that the user has tried, so it only lowers the weight.
func (r *Relay) ReportUnreachedPath(now machine.Time, user *User) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isFailureExplained(now) {
		r.addFailedUser(now, user)
	}
}

// addFailedUser returns the number of packets that user has confirmed on its last path.
func (r *Relay) addFailedUser(now machine.Time, user *User) (confirmedCount int32) {
	if attached := r.attachedUsers[user]; attached != nil {
		confirmedCount = attached.confirmedCount
	}
	if user.takeToken(now, &user.failedPaths, failedPathLimit) {
		r.failedUsers.add(now, user.ID, confirmedCount, maxFailedUserCount)
		r.updateReach(now)
	}
	return confirmedCount
}

// updateReach compares the failed users with the attached ones that have confirmed as many packets as the median of those.
// While they are fewer, or only two, reach is 1. Beyond that it falls steeply, because a relay that forwards nothing also looks idle.
func (r *Relay) updateReach(now machine.Time) {
	r.failedUsers.removeExpired(now, failedUserLifetime)
	if r.reach = 1; len(r.failedUsers) < minReporterCount {
		return
	}
	counts := make([]int32, 0, maxFailedUserCount)
	for _, failed := range r.failedUsers {
		counts = append(counts, failed.value)
	}
	slices.Sort(counts)
	servedCount := 0.5
	for _, user := range r.attachedUsers {
		if user.pathCount > 0 && user.confirmedCount >= counts[len(counts)/2] {
			servedCount++
		}
	}
	ratio := min(servedCount/float64(len(counts)-(minReporterCount-1)), 1)
	r.reach = ratio * ratio * ratio
}

// countUncontradictedReports returns the number of failure reports that have no witness. A witness must have confirmed more
// packets than the reporter, because a relay may drop each user's data only after some volume.
func (r *Relay) countUncontradictedReports(now machine.Time) (count int) {
	if r.isSuspect() && r.attachmentCount.Load() >= busyAttachmentCount {
		return len(r.failures.reports) // The relay has stopped delivering since its witnesses' last data.
	}
	var witnessedCount int32
	for _, user := range r.attachedUsers {
		if user.pathCount > 0 && now.Sub(user.deliveredAt) < lossReportLifetime && !r.failures.reports.hasUser(user.ID) {
			witnessedCount = max(witnessedCount, user.confirmedCount)
		}
	}
	for _, report := range r.failures.reports {
		if witnessedCount < min(report.value*3/2+lossSamplePackets, maxConfirmedCount) {
			count++
		}
	}
	return count
}

// hasWitness reports whether a user other than reporter has just confirmed packets without loss.
func (e *lossReports) hasWitness(now machine.Time, reporter wire.UserID) bool {
	for _, report := range e.reports.getSince(now.Add(-lossWitnessAge)) {
		if report.user != reporter && report.value.LostCount == 0 {
			return true
		}
	}
	return false
}
