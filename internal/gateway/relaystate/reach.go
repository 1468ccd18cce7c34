package relaystate

import (
	"math"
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
	lossWitnessAge                             = time.Second
	busyAttachmentCount, minBusyWitnessPackets = 64, 32
	// From reportsPerWitness on, a busy relay fails for most of its users, and only the witnesses keep it.
	reportsPerWitness = 2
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
	counts, servedCount := sortPacketCounts(r.failedUsers), 0.5
	for _, user := range r.attachedUsers {
		if user.pathCount > 0 && user.confirmedCount >= counts[len(counts)/2] {
			servedCount++
		}
	}
	ratio := min(servedCount/float64(len(counts)-(minReporterCount-1)), 1)
	r.reach = ratio * ratio * ratio
}

// isBusy reports whether the relay has so many users that, if it works, several confirm much data at any time.
func (r *Relay) isBusy() bool { return r.attachmentCount.Load() >= busyAttachmentCount }

// getMinWitnessPackets is above zero for a busy relay, on which some light user has no loss whatever the relay drops.
func (r *Relay) getMinWitnessPackets() int32 {
	if r.isBusy() {
		return minBusyWitnessPackets
	}
	return 0
}

// countWitnesses returns the number of users who leave fewer than requiredCount reports uncontradicted, and the packets that they have
// confirmed at least. A witness must have confirmed more than the reporter, because a relay may drop each user's data only after some volume.
func (r *Relay) countWitnesses(now machine.Time, requiredCount int) (count int, minPacketCount int32) {
	counts := sortPacketCounts(r.failures.reports)
	minPacketCount = min(max(counts[len(counts)-requiredCount]*3/2+lossSamplePackets, r.getMinWitnessPackets()), maxConfirmedCount)
	for _, user := range r.attachedUsers {
		if user.pathCount > 0 && now.Sub(user.deliveredAt) < lossReportLifetime && user.confirmedCount >= minPacketCount && !r.failures.reports.hasUser(user.ID) {
			count++
		}
	}
	// A suspect relay has stopped delivering since its witnesses' last data.
	if count == 0 || r.isSuspect() && r.isBusy() {
		return 0, math.MaxInt32
	}
	return count, minPacketCount
}

func sortPacketCounts(reports userReports[int32]) []int32 {
	counts := make([]int32, 0, len(reports))
	for _, report := range reports {
		counts = append(counts, report.value)
	}
	slices.Sort(counts)
	return counts
}

// hasLossWitness reports whether a user other than reporter has just confirmed more packets than outcomes covers, without loss.
// A relay that drops bursts or throttles its users passes all packets of a light one.
func (r *Relay) hasLossWitness(now machine.Time, reporter wire.UserID, outcomes Outcomes) bool {
	minCount := max(outcomes.ConfirmedCount+outcomes.LostCount+lossSamplePackets, r.getMinWitnessPackets())
	return slices.ContainsFunc(r.loss.reports.getSince(now.Add(-lossWitnessAge)), func(report userReport[Outcomes]) bool {
		return report.user != reporter && report.value.LostCount == 0 && report.value.ConfirmedCount >= minCount
	})
}
