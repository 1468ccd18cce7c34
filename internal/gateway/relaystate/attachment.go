package relaystate

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// lossSamplePackets and lossSampleInterval are the least that one loss report covers.
	lossSamplePackets  = 4
	lossSampleInterval = 300 * time.Millisecond
	// pauseGracePeriod is how long after a relay's silence its failures are attributed to that silence.
	pauseGracePeriod = 4 * time.Second
)

// silenceLimit bounds the seconds in which silence explains a relay's failures. It covers a 4 s pause every minute.
var silenceLimit = machine.RateLimit{PerSecond: 0.15, Burst: 8}

// Attachment connects one path of one session to the pooled state of its relay.
// It belongs to that session's event loop.
type Attachment struct {
	*Relay
	user *attachedUser

	reportedAt machine.Time
	// Outcomes collects the packets that have not been reported.
	Outcomes Outcomes
	// confirmedCount sums the ConfirmedCount of all reported Outcomes.
	confirmedCount int32
	uploads        uploadCounts
}

// attachedUser is what all paths of one credential through one relay share, so that they count as one user.
type attachedUser struct {
	*User
	// activeSlot is the activitySlot of the latest data. The relay's mutex guards its changes, and the other fields.
	activeSlot atomic.Int64
	// deliveredAt is the time of the last loss report of a path that worked, and confirmedCount that of the path of the last report.
	deliveredAt               machine.Time
	pathCount, confirmedCount int32
}

func (u *attachedUser) getActiveSlot() activitySlot { return activitySlot(u.activeSlot.Load()) }

func (u *attachedUser) isActive(now machine.Time) bool {
	return u.getActiveSlot() > getActivitySlot(now)-activitySlotCount
}

// Attach adds a path of user through the relay.
func (r *Relay) Attach(user *User) *Attachment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A user's first path is usually the only one, so both share an allocation and its cache lines.
	added := &struct {
		Attachment
		firstUser attachedUser
	}{firstUser: attachedUser{User: user}}
	added.Attachment = Attachment{Relay: r, user: cmp.Or(r.attachedUsers[user], &added.firstUser)}
	r.attachedUsers[user] = added.user
	if added.user.pathCount++; added.user.pathCount == 1 {
		r.attachmentCount.Add(1)
	}
	return &added.Attachment
}

// Detach undoes Attach.
func (a *Attachment) Detach() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.user.pathCount--; a.user.pathCount == 0 {
		a.attachmentCount.Add(-1)
	}
}

// removeDetachedUsers keeps those that still count as active, whose next path would otherwise count again.
func (r *Relay) removeDetachedUsers(now machine.Time) {
	if len(r.attachedUsers) > int(r.attachmentCount.Load()) {
		maps.DeleteFunc(r.attachedUsers, func(_ *User, user *attachedUser) bool { return user.pathCount == 0 && !user.isActive(now) })
	}
}

// GetPacer returns the model of the relay's uplink.
func (a *Attachment) GetPacer() *congestion.Pacer { return &a.Pacer }

// RecordOutcome adds a data packet to Outcomes.
func (a *Attachment) RecordOutcome(isConfirmed bool, backlog time.Duration) {
	a.Outcomes.Add(isConfirmed, backlog)
}

// RecordExcessDelay sets Outcomes.Excess.
func (a *Attachment) RecordExcessDelay(delay time.Duration) { a.Outcomes.Excess = delay }

// GetCloseReason is that of the relay, except that a witness keeps one that failure reports have excluded.
func (a *Attachment) GetCloseReason(now machine.Time) wire.PathCloseReason {
	if reason := a.Relay.GetCloseReason(now); reason != wire.PathExcluded || a.confirmedCount < a.witnessPacketCount.Load() {
		return reason
	}
	return wire.PathOpen
}

// IsAdmitted reports whether the relay is not suspect and its limit on active users lets this user send data.
func (a *Attachment) IsAdmitted(now machine.Time) bool {
	return !a.isSuspect() && (!a.hasFlag(flagCrowded) || a.user.isActive(now))
}

// GetRateHint returns the user's share of the relay. A relay that has proved
// sensitive to crowding gets almost none from further users, which also diverts their acknowledgments.
func (a *Attachment) GetRateHint(now machine.Time) wire.Rate {
	if !a.IsAdmitted(now) && a.hasLoweredLimit.Load() {
		return congestion.MinRate / 4
	}
	if a.dropsUploads.Load() && !a.uploads.hasLowLossReport {
		return min(a.GetUserShare(now), congestion.MinRate)
	}
	return a.GetUserShare(now)
}

// MarkActive counts the user as active on the relay.
func (a *Attachment) MarkActive(now machine.Time) {
	if a.user.getActiveSlot() < getActivitySlot(now) {
		a.moveActiveUser(now, a.user)
	}
}

// ReportOutcomes adds Outcomes to the relay's evidence once they cover enough packets and time.
func (a *Attachment) ReportOutcomes(now machine.Time) {
	if a.Outcomes.ConfirmedCount+a.Outcomes.LostCount < lossSamplePackets || now.Sub(a.reportedAt) < lossSampleInterval {
		return
	}
	if a.addConfirmedPackets(now, a.Outcomes.ConfirmedCount); a.Outcomes.LostCount == 0 || !a.WasSilent(now) {
		a.reportLoss(now)
	}
	a.reportedAt, a.Outcomes = now, Outcomes{}
}

// WasSilent reports whether a heartbeat is missing or delayed now, or the relay recently resumed.
func (r *Relay) WasSilent(now machine.Time) bool { return r.isDelayed.Load() || r.wasPaused(now) }

// wasPaused reports whether a pause of the relay or of the gateway explains a failure. It is false
// for a relay that is silent too often, so that it cannot void all evidence by withholding heartbeats.
func (r *Relay) wasPaused(now machine.Time) bool {
	return !r.isDelayed.Load() && !r.isSilenceBudgetSpent.Load() && r.hasRecentSilence(now) || now < machine.Time(r.cell.settledAt.Load())
}

func (r *Relay) chargeSilence(now machine.Time) {
	r.isSilenceBudgetSpent.Store(r.attachmentCount.Load() > 0 && !r.isDelayed.Load() && r.hasRecentSilence(now) &&
		!r.silenceBudget.Take(now, silenceLimit, UpdateInterval.Seconds()))
}

func (r *Relay) hasRecentSilence(now machine.Time) bool {
	return now > machine.Time(r.overdueAt.Load()) || now.Sub(machine.Time(r.resumedAt.Load())) < pauseGracePeriod
}
