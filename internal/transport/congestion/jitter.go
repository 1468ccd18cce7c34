package congestion

import (
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	jitterSlotShift = 23 // 8 ms per slot
	// jitterSlotCount keeps a slot open for about a round trip.
	jitterSlotCount = 32
	// minJitterUserCount users must share a delay, so that a few cannot invent one.
	minJitterUserCount = 6
	// jitterDecay is the time in which a peak falls to zero.
	jitterDecay = 4 * time.Second
	// maxJitter bounds the real queue that the estimate can hide.
	maxJitter = 150 * time.Millisecond
)

// CommonJitter estimates the recent peaks of the delay that all packets sent at
// one moment met. That delay arises at the gateway's end, in its machine or its
// network, and says nothing about the rate of any relay or user link.
type CommonJitter struct {
	slots  [jitterSlotCount]jitterSlot
	peak   time.Duration
	peakAt machine.Time
}

type jitterSlot struct {
	number   machine.Time
	minDelay time.Duration
	// users has one bit for each user with a sample.
	users uint64
}

// AddSample records the unpredicted delay of a packet that was sent to user at sendTime.
func (j *CommonJitter) AddSample(now, sendTime machine.Time, user wire.UserID, queueDelay time.Duration) {
	number := sendTime >> jitterSlotShift
	slot := &j.slots[number%jitterSlotCount]
	if number > slot.number {
		if bits.OnesCount64(slot.users) >= minJitterUserCount && slot.minDelay > max(j.Get(now), ExcessThreshold) {
			j.peak, j.peakAt = min(slot.minDelay, maxJitter), now
		}
		*slot = jitterSlot{number: number, minDelay: queueDelay}
	}
	if number == slot.number {
		slot.minDelay = min(slot.minDelay, queueDelay)
		slot.users |= HashToBit(uint64(user))
	}
}

// Get returns the estimate.
func (j *CommonJitter) Get(now machine.Time) time.Duration {
	return j.peak * max(jitterDecay-now.Sub(j.peakAt), 0) / jitterDecay
}
