package congestion

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// InitialDownlinkRate is where a gateway starts to probe a user link.
	InitialDownlinkRate = 12 * wire.Mbit
	// InitialUplinkRate is where a sender starts.
	InitialUplinkRate = 3 * wire.Mbit
	minAccessRate     = 24 * wire.Kbit
	maxAccessRate     = 100_000 * wire.Mbit
	// restartGain is the part of the capacity at which probing resumes without recent samples.
	restartGain = 0.9
	// inFlightGain is the margin of the in-flight limit for delayed acknowledgments.
	inFlightGain = 0.4

	// emptyQueueDelay and rateError are the noise of the samples.
	emptyQueueDelay = 6 * time.Millisecond
	rateError       = 0.1
	// probeQueueDelay is the queue that phaseProbe builds on a full link before its feedback arrives.
	probeQueueDelay = 20 * time.Millisecond
	minProbeGain    = 1.08
	maxProbeGain    = 2.0
	// The gain of a probe that finds no queue within longProbeDuration rises with time.
	longProbeDuration = time.Second
	// maxUnusedGain applies while the relays or the application, and not the pacer, limit the rate.
	maxUnusedGain = 1.25
	// After the link has slowed, a BurstRate of minBurstSpeedup times the bandwidth starts a
	// probe at burstRateGain times the BurstRate, up to the peak of the last estimateLifetime.
	minBurstSpeedup  = 1.4
	burstRateGain    = 2.5
	estimateLifetime = 20 * time.Second
	// maxRecoveryQueue plus two round trips bounds the queue that this probe builds if the link is still slow.
	maxRecoveryQueue = 2 * time.Second

	minYieldGain = 0.5
	// A queue that phaseYield does not halve in yieldRoundCount round trips and minYieldDuration is not the session's own.
	yieldRoundCount  = 3
	minYieldDuration = time.Second

	// fairShare is the part of the link that the session paces at beside other traffic. Overflows leave a little under half.
	fairShare = 0.52
	// Measurements start at multiples of measureInterval. Sessions with the same clock
	// thus pause together, and do not take each other for traffic that needs a queue.
	measureInterval = machine.Time(2 * time.Second)
	// messageCapacityGain is the ratio of the capacity to the rate at which a full link delivers a short message.
	messageCapacityGain = 2.5
	// Beyond maxCompeteRTT a longer queue would break flows, so the session yields to any traffic.
	maxCompeteRTT = 3600 * time.Millisecond
	// sharedHoldTime covers the time for which a TCP flow leaves a shallow queue empty after a loss.
	sharedHoldTime = 6 * time.Second

	// An overflow multiplies the delivered rate by overflowGain, or in phaseCompete by competeOverflowGain.
	overflowGain        = 0.85
	competeOverflowGain = 0.9
	// minQueueLimit bounds the bursts into a shallow or full queue.
	minQueueLimit = 30 * time.Millisecond
)

// accessPhase is the state of an AccessLink. docs/rate-control.md lists the transitions.
type accessPhase uint8

const (
	// phaseProbe paces above the bandwidth while the queue is empty.
	phaseProbe accessPhase = iota
	// phaseYield paces below the delivery rate until the queue is empty.
	phaseYield
	// phaseCompete paces at fairShare of the capacity, and leaves the length of the queue to other traffic.
	phaseCompete
	// phaseMeasure makes a shareMeasurement.
	phaseMeasure
)

// AccessLink controls the rate on the user's own link, which all paths of a session share.
type AccessLink struct {
	Pacer
	// bandwidth is the rate that the link gives the session, and capacity the rate that it gives all traffic.
	bandwidth, capacity wire.Rate
	// clearBandwidth is the last bandwidth without a queue or a recent overflow.
	clearBandwidth wire.Rate
	// deliveredCapacity is the part of capacity that a sample has confirmed.
	deliveredCapacity wire.Rate
	// saturatedBandwidth is the bandwidth at the last sign of a full link, and peakBandwidth its maximum as of peakAt.
	saturatedBandwidth, peakBandwidth wire.Rate
	// deliveryRate is the Rate of the last AccessSample if that was busy, and otherwise zero.
	deliveryRate wire.Rate
	// baseRTT and delay are those of the last AccessSample.
	baseRTT, delay time.Duration
	// floor is the part of delay that the session does not count as a queue.
	floor time.Duration
	// peakQueue is the longest queue in phaseYield since phaseStart.
	peakQueue time.Duration
	// queueDepth is the highest delay since overflowAt.
	queueDepth  time.Duration
	measurement shareMeasurement

	phaseStart, measureAt, peakAt, overflowAt machine.Time
	// drainedAt is the last sample that was not busy, or in which even the upper bound of the delay showed no queue.
	drainedAt machine.Time
	// unprobedAt is the last sample in which the session did not try to exceed the bandwidth.
	unprobedAt machine.Time
	// Until slowGrowthEnd, phaseProbe grows no faster than a TCP flow, which would suffer from each overflow.
	slowGrowthEnd machine.Time
	phase         accessPhase
	// isShared is set while other traffic is known to use the queue.
	isShared bool
}

// Init resets the controller to a bandwidth of initialRate.
func (a *AccessLink) Init(initialRate wire.Rate) {
	*a = AccessLink{bandwidth: initialRate, clearBandwidth: initialRate, capacity: initialRate, baseRTT: initialAccessRTT}
	a.restartProbing(0)
}

// Restore undoes the reactions to a queue that was not that of the user's link.
func (a *AccessLink) Restore() { a.Reset(max(a.clearBandwidth, a.bandwidth)) }

// Reset is Init for a link whose round-trip time is known.
func (a *AccessLink) Reset(bandwidth wire.Rate) {
	baseRTT := a.baseRTT
	a.Init(bandwidth)
	a.baseRTT = baseRTT
}

// GetBandwidth returns the rate that the link is estimated to give the session.
func (a *AccessLink) GetBandwidth() wire.Rate { return a.bandwidth }

// GetFloor returns the common delay that the session does not count as a queue.
func (a *AccessLink) GetFloor() time.Duration { return a.floor }

// GetTransmissionTime returns the least time that byteCount bytes are likely to occupy the link.
func (a *AccessLink) GetTransmissionTime(byteCount int) time.Duration {
	return max(a.capacity, a.peakBandwidth).GetDuration(byteCount)
}

// GetInFlightLimit returns the limit on the unconfirmed bytes of all paths together. latestRTT
// shows a queue before the samples do, because their acknowledgments may wait in the other direction's queue.
func (a *AccessLink) GetInFlightLimit(latestRTT time.Duration) int {
	rtt := a.baseRTT + a.floor
	if a.isCompeting() {
		rtt = a.baseRTT + a.delay
	}
	rate := max(a.GetRate(), a.bandwidth) + a.bandwidth.Scale(inFlightGain)
	if latestRTT > 3*rtt {
		rate /= 2
	}
	limit := min(rate.GetByteCount(rtt+probeQueueDelay), a.bandwidth.GetByteCount(3*rtt+maxRecoveryQueue))
	if a.isCompeting() && a.deliveryRate > 0 {
		// If the queue is the session's own, rtt grows with the limit, and each sample shows it one round trip late.
		limit = min(limit, max(rate.GetByteCount(a.baseRTT), a.deliveryRate.GetByteCount(maxCompeteRTT)))
	}
	return limit + minIntervalBytes
}

// GetQueueLimit returns the longest burst that the link's queue is known to have room for, up to maxLimit.
func (a *AccessLink) GetQueueLimit(now machine.Time, maxLimit time.Duration) time.Duration {
	if now.Sub(a.overflowAt) > estimateLifetime {
		return maxLimit
	}
	return min(max(a.queueDepth-a.delay, minQueueLimit), maxLimit)
}

// GetBulkQueueLimit is GetQueueLimit for bulk data, whose bursts would disturb a shareMeasurement, and displace other traffic from a shallow queue.
func (a *AccessLink) GetBulkQueueLimit(now machine.Time, maxLimit time.Duration) time.Duration {
	if a.isCompeting() || a.isShared || now < a.slowGrowthEnd {
		return minQueueLimit / 2
	}
	return a.GetQueueLimit(now, maxLimit)
}

// GetPauseEnd returns the time until which bulk data must wait for a measurement.
func (a *AccessLink) GetPauseEnd() machine.Time { return a.measurement.getPauseEnd() }

// RestartAfterIdle undoes the reductions of the last transfer.
func (a *AccessLink) RestartAfterIdle(now machine.Time) {
	if a.deliveryRate = 0; a.isShared {
		// Messages are too short for measurements that would undo the reductions for overflows.
		a.capacity = max(a.capacity, a.peakBandwidth.Scale(messageCapacityGain))
		a.startCompeting(now)
	} else {
		a.restartProbing(now)
	}
}

// RecordIdleDelay receives a common delay that none of the session's packets can have caused.
func (a *AccessLink) RecordIdleDelay(now machine.Time, delay DelayBounds) {
	switch a.delay = delay.Lower; {
	case a.isShared && a.isQueueEmpty():
		a.isShared, a.slowGrowthEnd = false, 0
		a.restartProbing(now)
	case !delay.IsCertain || a.isShared:
	case a.getQueue() > minQueueLimit:
		a.isShared = true
		a.startCompeting(now)
	default:
		a.floor = max(a.floor, min(delay.Lower, minQueueLimit))
	}
}

// Update makes the transitions for one sample.
func (a *AccessLink) Update(now machine.Time, sample AccessSample) {
	a.baseRTT, a.delay, a.floor = sample.BaseRTT, sample.Delay, min(a.floor, sample.MinDelay)
	a.capacity, a.queueDepth = max(a.capacity, min(sample.Rate, a.GetRate())), max(a.queueDepth, sample.Delay)
	if rate := min(sample.Rate, a.capacity); sample.IsBusy && rate > a.getRecentPeak(now).Scale(1-rateError/2) {
		a.peakBandwidth, a.peakAt = rate, now
	}
	if !sample.IsBusy || sample.MinDelay-a.floor <= a.getEmptyQueueLimit()+emptyQueueDelay {
		a.drainedAt = now
	}
	if a.deliveryRate = 0; sample.IsBusy {
		a.deliveryRate, a.deliveredCapacity = sample.Rate, min(max(a.deliveredCapacity, sample.Rate), a.capacity)
	}
	if a.isQueueEmpty() && sample.OverflowLoss == 0 && now.Sub(a.overflowAt) > sharedHoldTime {
		a.clearBandwidth = a.bandwidth
	}
	if sample.OverflowLoss > 0 {
		a.handleOverflow(now, sample)
	}
	if sample.IsBusy && (sample.HasSlowed && sample.Rate < a.peakBandwidth/maxStretch || a.getQueue() > maxCompeteRTT/4 && a.baseRTT+a.delay > maxCompeteRTT) {
		a.bandwidth = min(a.bandwidth, sample.Rate)
		a.capacity, a.saturatedBandwidth, a.isShared = a.bandwidth, a.bandwidth, false
		a.startPhase(now, phaseYield)
		a.setGain(minYieldGain)
		return
	}
	if !sample.IsBusy || now < a.slowGrowthEnd || !sample.IsLimited && sample.Rate < a.bandwidth/2 {
		a.unprobedAt = now
	}
	switch a.phase {
	case phaseProbe:
		a.updateProbe(now, sample)
	case phaseYield:
		a.updateYield(now, sample)
	case phaseCompete:
		a.updateCompete(now, sample)
	case phaseMeasure:
		a.updateMeasure(now, sample)
	}
}

func (a *AccessLink) setGain(gain float64) {
	a.bandwidth = min(max(a.bandwidth, minAccessRate), maxAccessRate)
	a.capacity = max(a.capacity, a.bandwidth)
	a.SetRate(max(a.bandwidth.Scale(gain), minAccessRate))
}

func (a *AccessLink) startPhase(now machine.Time, phase accessPhase) {
	a.phase, a.phaseStart, a.peakQueue = phase, now, a.getQueue()
	a.setGain(1)
}

func (a *AccessLink) restartProbing(now machine.Time) {
	a.bandwidth = max(a.bandwidth, a.capacity.Scale(restartGain))
	a.saturatedBandwidth = max(a.saturatedBandwidth, a.bandwidth.Scale(0.75))
	a.startPhase(now, phaseProbe)
}

func (a *AccessLink) isCompeting() bool { return a.phase == phaseCompete || a.phase == phaseMeasure }

func (a *AccessLink) getQueue() time.Duration { return a.delay - a.floor }

func (a *AccessLink) isQueueEmpty() bool { return a.getQueue() <= a.getEmptyQueueLimit() }

// getEmptyQueueLimit allows for one packet, which takes longer than GetTransmissionTime after the link has slowed.
// The sixteenth covers the paths that started behind the floor, whose base delays make it too low.
func (a *AccessLink) getEmptyQueueLimit() time.Duration {
	return emptyQueueDelay + min(a.bandwidth.GetDuration(PacketSize)+a.floor/16, probeQueueDelay)
}

func (a *AccessLink) getFeedbackDelay() time.Duration { return a.baseRTT + a.floor + minAccessInterval }

func (a *AccessLink) handleOverflow(now machine.Time, sample AccessSample) {
	overflowInterval := now.Sub(a.overflowAt)
	a.overflowAt, a.queueDepth = now, a.delay
	if a.GetRate() > a.bandwidth.Scale(maxProbeGain) {
		a.peakAt = 0 // The link has not returned to its peak.
	}
	if sample.IsBusy && !a.isShared && overflowInterval < minYieldDuration+2*(a.baseRTT+a.delay) {
		// The paths' windows may have kept the session far below its pacing rate.
		a.bandwidth = min(a.bandwidth, 2*sample.Rate)
	}
	if limit := a.getMeasuredLimit(now, sample); limit < a.bandwidth {
		a.bandwidth, a.capacity = limit, limit
	}
	deliveredRate := min(a.GetRate().Scale(1-sample.OverflowLoss), a.bandwidth)
	if a.isCompeting() {
		reducedRate := max(deliveredRate, a.bandwidth.Scale(0.7)).Scale(competeOverflowGain)
		// The capacity is at least what the link has recently delivered.
		a.bandwidth = max(reducedRate, min(a.bandwidth, a.getRecentPeak(now).Scale(fairShare)))
		a.capacity = a.bandwidth.Scale(1 / fairShare)
	} else if a.getQueue() <= 2*minQueueLimit || a.phase == phaseProbe {
		a.saturatedBandwidth, a.bandwidth = deliveredRate, deliveredRate.Scale(overflowGain)
		if a.capacity = min(a.capacity, a.bandwidth.Scale(1/fairShare)); sample.IsLimited && overflowInterval < estimateLifetime {
			a.slowGrowthEnd = now.Add(2 * a.getLossEpoch())
		}
	}
	a.setGain(1)
}

// getMeasuredLimit bounds the bandwidth after an overflow. The pacing rate may be so
// far above the link's that reductions in proportion to the loss would outlast a stall.
func (a *AccessLink) getMeasuredLimit(now machine.Time, sample AccessSample) wire.Rate {
	if sample.RoundBurstRate == 0 {
		return maxAccessRate
	}
	// The queue of other traffic lowers the measured rate, so the margin falls to 1 only at a loss of a half.
	margin := math.Pow(max(1/sample.OverflowLoss-1, 1), 2)
	limit := max(sample.Rate, sample.RoundBurstRate, 2*minAccessRate).Scale(margin)
	if a.isShared {
		return max(limit, a.getRecentPeak(now).Scale(fairShare))
	}
	return limit
}

// getLossEpoch returns the time in which CUBIC would return to the bandwidth after a loss: K of RFC 9438.
func (a *AccessLink) getLossEpoch() time.Duration {
	const beta, scale = 0.7, 0.4
	packetCount := float64(1 + a.bandwidth.GetByteCount(a.baseRTT+a.delay)/PacketSize)
	return time.Duration(math.Cbrt(packetCount*(1-beta)/scale) * float64(time.Second))
}

func (a *AccessLink) updateProbe(now machine.Time, sample AccessSample) {
	if !a.isQueueEmpty() {
		if a.setGain(1); sample.IsBusy && (sample.IsLimited || a.getQueue() >= probeQueueDelay) {
			a.startPhase(now, phaseYield)
			a.updateYield(now, sample)
		}
		return
	}
	recoveryRate := a.getRecoveryRate(now, sample)
	if recoveryRate == 0 && now < a.slowGrowthEnd {
		if sample.IsLimited {
			a.bandwidth = a.bandwidth.Scale(1 + (1-overflowGain)*float64(sample.Duration)/float64(a.getLossEpoch()))
		}
		a.setGain(1)
		return
	}
	// A delivery rate above the pacing rate results from a burst.
	a.bandwidth, a.slowGrowthEnd, a.isShared = max(a.bandwidth, min(sample.Rate, a.GetRate())), 0, false
	if sample.IsLimited {
		a.setGain(max(a.getProbeGain(now), float64(recoveryRate)/float64(a.bandwidth)))
	} else {
		// A session with little data learns of a faster link only from its bursts.
		a.bandwidth = max(a.bandwidth, min(sample.BurstRate, a.bandwidth.Scale(maxUnusedGain), 2*max(a.peakBandwidth, InitialDownlinkRate)))
		a.setGain(min(max(float64(a.GetRate())/float64(a.bandwidth), 1), maxUnusedGain))
	}
}

// getProbeGain rises with the growth of the bandwidth, and with the time of probing, since the link was last full.
func (a *AccessLink) getProbeGain(now machine.Time) float64 {
	growth := max(float64(a.bandwidth)/float64(a.saturatedBandwidth)-rateError, 1)
	// At a few packets per second, the pacer's late timers cancel minProbeGain, so the bandwidth alone would never grow.
	probeDuration := now.Sub(max(a.phaseStart, a.overflowAt, a.unprobedAt)) - a.getFeedbackDelay()
	growth = max(growth, 1+float64(probeDuration-longProbeDuration)/float64(estimateLifetime))
	gain := min(max(1+float64(probeQueueDelay)/float64(a.getFeedbackDelay()), minProbeGain)*growth*growth, maxProbeGain)
	if peak := a.getRecentPeak(now).Scale(1 + rateError/2); peak > 2*a.saturatedBandwidth && peak > a.bandwidth && a.peakAt < a.phaseStart {
		// The link is likely to be full again at its earlier rate.
		return min(gain, minProbeGain*float64(peak)/float64(a.bandwidth))
	}
	return gain
}

func (a *AccessLink) getRecentPeak(now machine.Time) wire.Rate {
	if now.Sub(a.peakAt) > estimateLifetime {
		return 0
	}
	return a.peakBandwidth
}

// getRecoveryRate returns the rate to probe if a link that had slowed appears to be fast again, and otherwise zero.
func (a *AccessLink) getRecoveryRate(now machine.Time, sample AccessSample) wire.Rate {
	if a.getRecentPeak(now) < 2*a.capacity || sample.Rate < a.bandwidth/4 && sample.IsBusy || sample.BurstRate < a.saturatedBandwidth.Scale(minBurstSpeedup) {
		return 0
	}
	return min(sample.BurstRate.Scale(burstRateGain), a.peakBandwidth)
}

func (a *AccessLink) updateYield(now machine.Time, sample AccessSample) {
	queue, fairRate := a.getQueue(), a.capacity.Scale(fairShare)
	if a.isQueueEmpty() {
		// A shorter queue does not show that the link has slowed.
		if a.bandwidth < fairRate && a.peakQueue >= minQueueLimit {
			a.capacity = a.bandwidth
		}
		a.startPhase(now, phaseProbe)
		a.updateProbe(now, sample)
		return
	}
	if a.peakQueue = max(a.peakQueue, queue); queue < a.peakQueue/2 {
		a.phaseStart, a.peakQueue = now, queue
	}
	if !sample.IsBusy {
		return
	}
	// The longer the queue, the more certain it is that the link was busy for the whole sample.
	a.bandwidth += wire.Rate(min(float64(queue)/float64(2*minAccessInterval), 0.75) * float64(sample.Rate-a.bandwidth))
	a.setGain(max(1-float64(queue+emptyQueueDelay)/float64(2*a.getFeedbackDelay()), minYieldGain))
	a.saturatedBandwidth = a.bandwidth
	switch {
	case sample.SendTime.Sub(a.phaseStart) > max(minYieldDuration, yieldRoundCount*a.getFeedbackDelay()+a.peakQueue*3/2):
		// The capacity may still be the initial guess, and the link may have slowed since the peak.
		a.capacity = min(max(a.capacity, a.peakBandwidth), 4*min(a.capacity, a.peakBandwidth))
		a.startCompeting(now)
	case a.isShared || a.bandwidth < fairRate && sample.Rate > fairRate.Scale(0.7) && fairRate < a.deliveredCapacity.Scale(1-2*rateError):
		// A TCP flow that grows slowly displaces the session without a lasting queue. A link slows more abruptly.
		// A fairRate that the link has never clearly exceeded is only a guess, and would fill its queue.
		a.startCompeting(now)
	case a.bandwidth > fairRate && a.bandwidth < a.capacity.Scale(1-2*rateError) && now.Sub(a.drainedAt) > sharedHoldTime/2:
		// The predicted delay of bursts hides a small lasting delay in some samples.
		a.startCompeting(now)
	}
}

func (a *AccessLink) startCompeting(now machine.Time) {
	a.bandwidth, a.measurement = a.capacity.Scale(fairShare), newShareMeasurement()
	a.startPhase(now, phaseCompete)
}

func (a *AccessLink) updateCompete(now machine.Time, sample AccessSample) {
	a.measurement.addSample(sample)
	// Other traffic takes a round trip to adapt to the session's rate.
	isSettled := sample.SendTime.Sub(a.phaseStart) > a.getFeedbackDelay()
	switch {
	case a.isQueueEmpty() && a.drainedAt == now:
		if a.saturatedBandwidth = a.bandwidth; a.isShared && now.Sub(a.measureAt) < sharedHoldTime {
			a.slowGrowthEnd = now.Add(sharedHoldTime)
		}
		a.startPhase(now, phaseProbe)
	case isSettled && sample.IsBusy && sample.IsLimited && (now >= a.measureAt || sample.Rate < a.bandwidth/2):
		a.measurement.startPause(now.Add(a.GetBacklog(now)), sample)
		a.startPhase(now, phaseMeasure)
	}
}

func (a *AccessLink) updateMeasure(now machine.Time, sample AccessSample) {
	if sample.IsBusy && sample.SendTime < a.phaseStart.Add(-minAccessInterval) && sample.Rate < a.bandwidth.Scale(1-2*rateError) {
		if a.bandwidth = sample.Rate; a.isShared {
			// A burst of the other traffic can displace nearly all packets of a sample.
			a.bandwidth = max(a.bandwidth, a.capacity.Scale(fairShare*2/3))
		}
		a.setGain(1)
	}
	if !sample.IsBusy {
		a.startCompeting(now)
		return
	}
	measurement := &a.measurement
	if !measurement.addSample(sample) {
		return
	}
	share, isEmptied := measurement.getShare(), measurement.delayAfter <= a.getEmptyQueueLimit()
	isSole := share > soleShare || isEmptied
	switch {
	case measurement.isPropagationDelay(a.getEmptyQueueLimit()) && a.overflowAt < a.phaseStart:
		a.floor, a.isShared, a.slowGrowthEnd = measurement.minDelay, false, 0
		a.restartProbing(now)
		// Beside much faster traffic the result is the same, so the next measurement needs a higher rate.
		a.capacity = a.capacity.Scale(1.5)
	case isSole && share <= soleShare && !a.isShared:
		// The queue was too short to tell, so the capacity stays.
		a.startPhase(now, phaseProbe)
	case isSole && !a.isShared:
		a.capacity, a.slowGrowthEnd = a.bandwidth, 0
		a.startPhase(now, phaseYield)
	default:
		// A TCP flow that slows down during the pause imitates isSole once.
		if a.isShared = !isSole; a.isShared {
			a.floor = 0
		} else {
			share = min(max(share, fairShare), (fairShare+soleShare)/2)
		}
		targetShare := fairShare * (1 + float64(measurement.pauseDuration-minPauseDuration)/float64(measureInterval))
		a.capacity = a.bandwidth.Scale(math.Pow(targetShare/max(share, fairShare/3), measurement.getWeight()) / fairShare)
		a.measureAt = (now.Add(a.getFeedbackDelay()+a.baseRTT+2*a.delay)/measureInterval + 1) * measureInterval
		a.startCompeting(now)
	}
}
