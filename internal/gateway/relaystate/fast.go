package relaystate

import "time"

const (
	// A fast relay has fastCapacityRatio times the capacity of the cell's mean relay, which is
	// most of a window's. It stays fast down to fastHysteresis times that capacity.
	fastCapacityRatio = 6
	fastHysteresis    = 0.75
	// minFastPacketCount is the provenPacketCount that a fast relay needs: about one short response.
	minFastPacketCount = 48
	// maxCountedRTT bounds what one relay adds to the cell's mean round-trip time.
	maxCountedRTT = time.Second
	// A fast relay is offered below maxOfferedUserShare of its limit on active users, and
	// below maxOfferedAttachmentShare of the attachments that are proportional to its capacity.
	maxOfferedUserShare       = 0.9
	maxOfferedAttachmentShare = 0.75
)

// IsFast reports whether the relay has proved several times the mean capacity of its cell, at no more than the mean round-trip time.
func (r *Relay) IsFast() bool { return r.hasFlag(flagFast) }

// NeedsShortQueue reports whether the relay is fast, and has enough active users to stay busy without a long queue.
func (r *Relay) NeedsShortQueue() bool { return r.hasFlag(flagShortQueue) }

// CanOfferAsFast reports whether the relay is fast and has room for further users.
func (r *Relay) CanOfferAsFast() bool {
	if !r.hasFlag(flagHasReserve) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.users.peakCount < maxOfferedUserShare*r.getLimitWithReserve() &&
		float32(r.attachmentCount.Load()) < maxOfferedAttachmentShare*r.getFairAttachmentCount(r.Pacer.GetRate())
}

// updateFastState runs within Cell.Update, which holds the cell's mutex.
func (r *Relay) updateFastState(snapshot Snapshot) {
	if r.users.trial.endTime != 0 {
		r.publishFlags()
		return // The trial decides whether crowding has lowered the rate.
	}
	minCapacity := r.cell.meanCapacity * fastCapacityRatio
	if r.isFast {
		minCapacity = minCapacity.Scale(fastHysteresis)
	}
	r.isFast = minCapacity > 0 && snapshot.Capacity >= minCapacity && snapshot.RTT <= r.cell.meanRTT && r.provenPacketCount.Load() >= minFastPacketCount
	r.publishFlags()
}
