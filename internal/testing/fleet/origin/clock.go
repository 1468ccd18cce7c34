package origin

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// maxClockDriftDivisor bounds the drift between two clocks to 1,000 ppm: NTP slews each by up to 500 ppm.
const maxClockDriftDivisor = 1000

// offsetBound is an upper bound of the offset of a receiver's clock from a sender's.
// It follows from causality: no message is received before it is sent.
type offsetBound struct {
	offset time.Duration
	// sampleTime is the proxy's time at which offset held, and zero without a sample.
	sampleTime machine.Time
}

func (b *offsetBound) getOffset(proxyTime machine.Time) time.Duration {
	return b.offset + proxyTime.Sub(b.sampleTime).Abs()/maxClockDriftDivisor
}

func (b *offsetBound) addSample(proxyTime machine.Time, offset time.Duration) {
	if b.sampleTime == 0 || offset < b.getOffset(proxyTime) {
		*b = offsetBound{offset, proxyTime}
	}
}

// proxyClock converts the times of one Proxy to the Server's clock.
type proxyClock struct {
	// lead bounds how far the proxy's clock is ahead, and lag how far it is behind.
	lead, lag offsetBound
}

// recordMessageToProxy records that the proxy had, at proxyTime, bytes that did not exist before sendTime.
func (c *proxyClock) recordMessageToProxy(sendTime, proxyTime machine.Time) {
	c.lead.addSample(proxyTime, proxyTime.Sub(sendTime))
}

func (c *proxyClock) recordMessageFromProxy(proxyTime, receiveTime machine.Time) {
	c.lag.addSample(proxyTime, receiveTime.Sub(proxyTime))
}

// getMinTime returns the earliest local time that proxyTime can denote.
func (c *proxyClock) getMinTime(proxyTime machine.Time) machine.Time {
	return proxyTime.Add(-c.lead.getOffset(proxyTime))
}

// estimateTime returns the local time of proxyTime for the smallest offset that both bounds allow.
func (c *proxyClock) estimateTime(proxyTime machine.Time) machine.Time {
	return max(min(proxyTime, proxyTime.Add(c.lag.getOffset(proxyTime))), c.getMinTime(proxyTime))
}
