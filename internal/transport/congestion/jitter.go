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
	// minJitterSessionCount sessions must share a delay, so that a few users cannot invent one.
	minJitterSessionCount = 6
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
	// sessions has one bit for each session with a sample.
	sessions uint64
}

// AddSample records the unpredicted delay of a packet that session sent at sendTime.
func (j *CommonJitter) AddSample(now, sendTime machine.Time, session wire.SessionID, queueDelay time.Duration) {
	number := sendTime >> jitterSlotShift
	slot := &j.slots[number%jitterSlotCount]
	if number > slot.number {
		if bits.OnesCount64(slot.sessions) >= minJitterSessionCount && slot.minDelay > max(j.Get(now), ExcessThreshold) {
			j.peak, j.peakAt = min(slot.minDelay, maxJitter), now
		}
		*slot = jitterSlot{number: number, minDelay: queueDelay}
	}
	if number == slot.number {
		slot.minDelay = min(slot.minDelay, queueDelay)
		slot.sessions |= HashToBit(uint64(session))
	}
}

// Get returns the estimate.
func (j *CommonJitter) Get(now machine.Time) time.Duration {
	return j.peak * max(jitterDecay-now.Sub(j.peakAt), 0) / jitterDecay
}
