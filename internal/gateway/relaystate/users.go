package relaystate

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	activitySlotShift = 28 // 268 ms per slot
	// activitySlotCount makes a user active for a little over one second after its last data.
	activitySlotCount = 5
	initialUserLimit  = 32
	minUserLimit      = 10
	// reserveFactor multiplies a fast relay's limit for users with an initial response.
	reserveFactor = 1.5
	// uploadBacklog is the backlog beyond which uploads yield to the other traffic.
	uploadBacklog = 40 * time.Millisecond
	// collapseRecovery is the time after a collapse at which the rate is probed quickly again.
	collapseRecovery   = 7 * time.Second
	trialProbeDuration = 2 * time.Second
)

// activitySlot numbers the intervals in which activeUsers counts.
type activitySlot int64

func getActivitySlot(now machine.Time) activitySlot { return activitySlot(now >> activitySlotShift) }

// activeUsers limits how many users move data through a relay at once. Some
// relays lose most of their rate when crowded, and only that loss reveals their limit.
type activeUsers struct {
	// counts holds the number of users whose latest data falls into each slot.
	counts     [activitySlotCount]int32
	newestSlot activitySlot
	limit      float32
	// peakCount and peakRate are maxima that decay within a few seconds.
	peakCount    float32
	peakRate     wire.Rate
	trial        limitTrial
	hasCollapsed bool
}

// limitTrial tests whether fewer users restore a rate that has fallen.
type limitTrial struct {
	previousLimit float32
	previousRate  wire.Rate
	// endTime is zero unless a trial is running.
	endTime   machine.Time
	isProbing bool
	// isConfounded is set if the cell was congested, whose end also restores the rate.
	isConfounded bool
}

func (u *activeUsers) lowerLimit(now machine.Time) {
	u.limit = max(u.limit*0.6, minUserLimit)
	u.trial.endTime, u.trial.isProbing = now.Add(collapseRecovery), false
}

// continueTrial keeps a limit that restores the rate. If even the lowest does not, crowding was not the cause.
func (r *Relay) continueTrial(now machine.Time) {
	users, trial := &r.users, &r.users.trial
	trial.isConfounded = trial.isConfounded || r.cell.isCongested(now)
	switch isRestored := r.Pacer.GetRate() >= trial.previousRate.Scale(0.7) || !r.uplink.controller.HasFoundLimit(); {
	case now < trial.endTime:
	case !trial.isProbing:
		trial.endTime, trial.isProbing = now.Add(trialProbeDuration), true
		r.uplink.controller.Restart()
	case isRestored && !trial.isConfounded:
		users.hasCollapsed, users.peakRate, users.trial = true, r.Pacer.GetRate(), limitTrial{}
	case !isRestored && users.limit > minUserLimit:
		users.lowerLimit(now)
	default:
		users.limit, users.peakRate, users.trial = trial.previousLimit, r.Pacer.GetRate(), limitTrial{}
	}
}

func (u *activeUsers) advanceTo(slot activitySlot) {
	u.newestSlot = max(u.newestSlot, slot-activitySlotCount)
	for u.newestSlot < slot {
		u.newestSlot++
		u.counts[u.newestSlot%activitySlotCount] = 0
	}
}

func (u *activeUsers) getCount() float32 {
	var total int32
	for _, count := range u.counts {
		total += count
	}
	return float32(total)
}

// moveActiveUser counts user in the current slot instead of its previous one.
func (r *Relay) moveActiveUser(now machine.Time, user *attachedUser) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users := &r.users
	users.advanceTo(getActivitySlot(now))
	if previousSlot := user.getActiveSlot(); previousSlot > users.newestSlot-activitySlotCount {
		users.counts[previousSlot%activitySlotCount]--
	}
	users.counts[users.newestSlot%activitySlotCount]++
	r.publishFlags()
	user.activeSlot.Store(int64(users.newestSlot))
}

// getLimitWithReserve returns the limit for initial responses. A relay that has proved sensitive to crowding has no reserve.
func (r *Relay) getLimitWithReserve() float32 {
	if r.isFast && !r.hasLoweredLimit.Load() {
		return r.users.limit * reserveFactor
	}
	return r.users.limit
}

// IsCrowded reports whether the relay is at its limit on active users.
func (r *Relay) IsCrowded() bool { return r.hasFlag(flagCrowded) }

// HasReserve reports whether the relay admits the initial response of a user that it would not admit otherwise.
func (r *Relay) HasReserve() bool { return r.hasFlag(flagHasReserve) && !r.isSuspect() }

// GetUserShare returns the relay's rate divided among the users that are sending now,
// and less while the relay has a long backlog.
func (r *Relay) GetUserShare(now machine.Time) wire.Rate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	users, rate := &r.users, r.Pacer.GetRate()
	count := users.counts[users.newestSlot%activitySlotCount] + users.counts[(users.newestSlot+activitySlotCount-1)%activitySlotCount]
	equalShare := rate / wire.Rate(max(count, 1))
	return min(equalShare+max(rate-r.load, 0)/2, rate).Scale(float64(uploadBacklog) / float64(max(r.Pacer.GetBacklog(now), uploadBacklog)))
}

func (r *Relay) updateUserLimit(now machine.Time) {
	users, rate := &r.users, r.Pacer.GetRate()
	wasCrowded := r.hasFlag(flagCrowded)
	users.peakCount = max(users.peakCount*0.98, users.getCount())
	users.peakRate = max(users.peakRate.Scale(0.97), rate)
	users.advanceTo(getActivitySlot(now))
	switch {
	case users.trial.endTime != 0:
		r.continueTrial(now)
	case rate < users.peakRate.Scale(0.6) && users.peakCount > 1.5*minUserLimit:
		users.trial = limitTrial{previousLimit: users.limit, previousRate: users.peakRate}
		users.limit = min(r.getLimitWithReserve(), users.peakCount)
		users.lowerLimit(now)
	case wasCrowded && max(r.load, r.meanLoad) < rate.Scale(0.55):
		if users.hasCollapsed {
			users.limit *= 1.0003
		} else {
			users.limit *= 1.005
		}
	}
	r.hasLoweredLimit.Store(users.hasCollapsed || users.trial.endTime != 0)
}
