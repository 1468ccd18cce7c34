package relaystate

import (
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
	user       *User
	activeSlot activitySlot

	reportedAt machine.Time
	// Outcomes collects the packets that have not been reported.
	Outcomes Outcomes
	// confirmedCount sums the ConfirmedCount of all reported Outcomes.
	confirmedCount int32
	uploads        uploadCounts
}

// Attach counts a new path of user through the relay.
func (r *Relay) Attach(user *User) Attachment {
	r.attachmentCount.Add(1)
	return Attachment{Relay: r, user: user}
}

// Detach undoes Attach.
func (a *Attachment) Detach() { a.attachmentCount.Add(-1) }

// GetPacer returns the model of the relay's uplink.
func (a *Attachment) GetPacer() *congestion.Pacer { return &a.Pacer }

// RecordOutcome adds a data packet to Outcomes.
func (a *Attachment) RecordOutcome(isConfirmed bool, backlog time.Duration) {
	a.Outcomes.Add(isConfirmed, backlog)
}

// RecordExcessDelay sets Outcomes.Excess.
func (a *Attachment) RecordExcessDelay(delay time.Duration) { a.Outcomes.Excess = delay }

// IsAdmitted reports whether the relay is not suspect and its limit on active users lets this user send data.
func (a *Attachment) IsAdmitted(now machine.Time) bool {
	return !a.isSuspect() && (!a.hasFlag(flagCrowded) || a.activeSlot > getActivitySlot(now)-activitySlotCount)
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
	if a.activeSlot < getActivitySlot(now) {
		a.activeSlot = a.moveActiveUser(now, a.activeSlot)
	}
}

// ReportOutcomes adds Outcomes to the relay's evidence once they cover enough packets and time.
func (a *Attachment) ReportOutcomes(now machine.Time) {
	if a.Outcomes.ConfirmedCount+a.Outcomes.LostCount < lossSamplePackets || now.Sub(a.reportedAt) < lossSampleInterval {
		return
	}
	if a.Outcomes.LostCount == 0 || !a.WasSilent(now) {
		a.reportLoss(now, a.user.ID, a.Outcomes)
	}
	a.addConfirmedPackets(a.Outcomes.ConfirmedCount)
	a.reportedAt, a.Outcomes = now, Outcomes{}
}

// WasSilent reports whether a heartbeat is missing now or the relay recently resumed.
// A relay that is silent too often gets false, so that it cannot void all evidence by withholding heartbeats.
func (r *Relay) WasSilent(now machine.Time) bool {
	return !r.isSilenceBudgetSpent.Load() && r.hasRecentSilence(now) || now < machine.Time(r.cell.settledAt.Load())
}

func (r *Relay) chargeSilence(now machine.Time) {
	r.isSilenceBudgetSpent.Store(r.attachmentCount.Load() > 0 && r.hasRecentSilence(now) &&
		!r.silenceBudget.Take(now, silenceLimit, UpdateInterval.Seconds()))
}

func (r *Relay) hasRecentSilence(now machine.Time) bool {
	return now > machine.Time(r.overdueAt.Load()) || now.Sub(machine.Time(r.resumedAt.Load())) < pauseGracePeriod
}
