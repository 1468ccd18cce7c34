package congestion

import (
	"cmp"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	initialAccessRTT = 200 * time.Millisecond
	// A sample covers minAccessInterval and minIntervalBytes, or else maxAccessInterval.
	minAccessInterval = 50 * time.Millisecond
	maxAccessInterval = 200 * time.Millisecond
	minIntervalBytes  = 4 * PacketSize
	// maxAckGap is the longest interval that gives a sample.
	maxAckGap = time.Second
	// maxStretch bounds the ratio of the packets' spacing on arrival to that on departure, unless the link has slowed. TCP's slow start causes 2.
	maxStretch = 3
)

// Delivery is one path's part of an acknowledgment.
type Delivery struct {
	Path           wire.PathID
	ConfirmedBytes int
	// LimitedBytes counts the confirmed bytes that had waited for the AccessLink.
	LimitedBytes int
	LostBytes    int
	// FollowsIdleTime is set if the session had nothing to send before one of the packets.
	FollowsIdleTime bool
	// LostSendTime is the send time of the first lost packet.
	LostSendTime machine.Time
	// The remaining fields are zero unless the acknowledgment has a receive timestamp for the newest packet.
	SendTime machine.Time
	// BaseRTT is the mean age of the confirmed bytes without the common delay.
	BaseRTT time.Duration
	// PathLag is the delay by which the path is known to be slower than the fastest.
	PathLag time.Duration
	// BurstBytes is the size of the burst that ended with the packet, and QueueDelay the packet's DelayParts.Total.
	BurstBytes int
	QueueDelay time.Duration
}

// AccessSample describes the user's link over one interval.
type AccessSample struct {
	Duration time.Duration
	// Rate is the smoothed delivery rate, with random loss counted as delivered.
	Rate wire.Rate
	// BurstRate is a lower bound of the rate at which the link transmitted the session's bursts.
	// RoundBurstRate is the same for all packets that OverflowLoss covers.
	BurstRate, RoundBurstRate wire.Rate
	// Delay is the lower bound of the common delay at the end of the interval, and MinDelay the least upper bound within it.
	Delay, MinDelay time.Duration
	// BaseRTT is the mean time until a byte is confirmed, without the common delay.
	BaseRTT time.Duration
	// SendTime is that of the newest confirmed packet.
	SendTime machine.Time
	// OverflowLoss is the loss fraction if many paths share it and random loss does not explain it, and otherwise zero.
	OverflowLoss float64
	// IsLimited is set if most bytes had waited for the AccessLink, and IsBusy if no lack of data has lowered Rate.
	IsLimited, IsBusy bool
	// HasSlowed is set while the delay grows faster than other traffic can explain.
	HasSlowed bool
}

// AccessSampler turns the acknowledgments of all paths into AccessSamples. The zero value is ready for use.
type AccessSampler struct {
	interval accessInterval
	overflow overflowDetector
	// meanRate smooths the intervals' rates, which relays with different delays scatter by up to a factor of two.
	meanRate wire.Rate
	baseRTT  time.Duration
	sendTime machine.Time
	// excessStretch sums the time by which successive intervals have exceeded maxStretch.
	excessStretch time.Duration
}

// accessInterval sums the acknowledgments since start, which is on the peer's clock.
type accessInterval struct {
	confirmedBytes, limitedBytes int64
	untrackedBytes               int64
	bursts                       burstMeter
	minDelay, startBaseRTT       time.Duration
	startSendTime                machine.Time
	start                        wire.Ticks
	isStarted, hasIdleTime       bool
}

// burstMeter compares the sizes of bursts with the queueing delay of their last packets.
type burstMeter struct {
	byteCount int64
	delay     time.Duration
}

func (m *burstMeter) add(delivery Delivery) {
	// The base delay includes the transmission of a probe, so a small packet alone would show any rate.
	if delivery.BurstBytes > PacketSize/2 {
		m.byteCount, m.delay = m.byteCount+int64(delivery.BurstBytes), m.delay+delivery.QueueDelay
	}
}

func (m *burstMeter) getRate() wire.Rate {
	return wire.ComputeRate(m.byteCount, m.delay+time.Millisecond)
}

// Restart discards the interval that an idle period has interrupted.
func (s *AccessSampler) Restart() { s.interval, s.meanRate = accessInterval{}, 0 }

// IgnoreLoss ignores the loss of the packets that were sent before end.
func (s *AccessSampler) IgnoreLoss(end machine.Time) { s.overflow.restart(end) }

// AddDelivery records one path's part of an acknowledgment.
func (s *AccessSampler) AddDelivery(delivery Delivery) {
	s.interval.confirmedBytes += int64(delivery.ConfirmedBytes)
	s.interval.limitedBytes += int64(delivery.LimitedBytes)
	s.interval.bursts.add(delivery)
	s.interval.hasIdleTime = s.interval.hasIdleTime || delivery.FollowsIdleTime
	s.overflow.addDelivery(delivery)
	s.sendTime = max(s.sendTime, delivery.SendTime)
	if s.baseRTT == 0 {
		s.baseRTT, s.overflow.randomLoss = max(delivery.BaseRTT, initialAccessRTT), initialRandomLoss
	}
	if delivery.BaseRTT > 0 {
		averagedBytes := max(s.meanRate.GetByteCount(s.baseRTT)/2, 2*minIntervalBytes) + delivery.ConfirmedBytes
		// The common delay lags behind a queue that grows fast, which must not raise the in-flight limit.
		maxRTT := min(s.baseRTT, cmp.Or(s.interval.startBaseRTT, s.baseRTT))*5/4 + delivery.PathLag
		s.baseRTT += (min(delivery.BaseRTT, maxRTT) - s.baseRTT) * time.Duration(delivery.ConfirmedBytes) / time.Duration(averagedBytes)
	}
}

// AddUntracked counts byteCount bytes that no acknowledgment will confirm as delivered, because they use the link too.
func (s *AccessSampler) AddUntracked(byteCount int) { s.interval.untrackedBytes += int64(byteCount) }

// FinishAck returns a sample once an interval has passed on the peer's clock, which read ackTime.
// floor is the part of delay that is no queue.
func (s *AccessSampler) FinishAck(now machine.Time, ackTime wire.Ticks, delay DelayBounds, floor time.Duration) (sample AccessSample, isComplete bool) {
	s.interval.minDelay = min(s.interval.minDelay, delay.Upper)
	interval, duration := s.interval, convertToDuration(int32(ackTime-s.interval.start))
	isValid, isFull := interval.isStarted && duration.Abs() <= maxAckGap, interval.confirmedBytes >= minIntervalBytes
	if isValid && (duration < minAccessInterval || duration < maxAccessInterval && !isFull) {
		return sample, false
	}
	s.interval = accessInterval{start: ackTime, startSendTime: s.sendTime, isStarted: true, minDelay: delay.Upper, startBaseRTT: s.baseRTT}
	if interval.isStarted && duration > maxAccessInterval+2*minAccessInterval+delay.Lower+max(s.meanRate, minAccessRate).GetDuration(2*minIntervalBytes) {
		// A full queue still delivers, so the loss around this gap results from an outage.
		s.IgnoreLoss(now)
	}
	if !isValid {
		return sample, false
	}
	s.interval.minDelay = math.MaxInt64
	isBusy := !interval.hasIdleTime || isFull && delay.Lower-floor > duration
	rate := wire.ComputeRate(interval.confirmedBytes+interval.untrackedBytes, duration)
	if isBusy || s.meanRate != 0 && rate > s.meanRate {
		s.updateMeanRate(rate)
	}
	// One long interval is a pause or a longer route.
	s.excessStretch = max(s.excessStretch+min(duration, maxAccessInterval)-maxStretch*s.sendTime.Sub(interval.startSendTime), 0)
	sample = AccessSample{
		Rate: cmp.Or(s.meanRate, rate).Scale(1 + s.overflow.randomLoss), BurstRate: interval.bursts.getRate(),
		Delay: delay.Lower, MinDelay: interval.minDelay, BaseRTT: s.baseRTT, SendTime: s.sendTime, Duration: duration,
		IsLimited: 2*interval.limitedBytes > interval.confirmedBytes, IsBusy: isBusy, HasSlowed: s.excessStretch > maxAccessInterval+minAccessInterval,
	}
	sample.RoundBurstRate = s.overflow.bursts.getRate()
	sample.OverflowLoss = s.overflow.evaluate(now, s.sendTime, 2*(s.baseRTT+delay.Lower+minAccessInterval), delay.Lower-floor)
	return sample, true
}

// updateMeanRate follows a rate beyond the scatter faster.
func (s *AccessSampler) updateMeanRate(rate wire.Rate) {
	switch {
	case s.meanRate == 0:
		s.meanRate = rate
	case rate > 2*s.meanRate || rate < s.meanRate/3:
		s.meanRate += (rate - s.meanRate) * 3 / 4
	default:
		s.meanRate += (rate - s.meanRate) / 4
	}
}
