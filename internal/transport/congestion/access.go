package congestion

import (
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// InitialDownlinkRate is where a gateway starts to probe a user link.
	InitialDownlinkRate = 12 * wire.Mbit
	// InitialUplinkRate is where a sender starts.
	InitialUplinkRate = 3 * wire.Mbit
	maxAccessRate     = 100_000 * wire.Mbit
	initialAccessRTT  = 200 * time.Millisecond

	// A delivery rate sample covers minAccessInterval and minIntervalBytes, or else maxAccessInterval.
	minAccessInterval = 50 * time.Millisecond
	maxAccessInterval = 200 * time.Millisecond
	minIntervalBytes  = 4 * PacketSize
	// maxAckGap is the longest interval that gives a sample.
	maxAckGap = time.Second

	// emptyQueueExcess is the common excess, above the floor, up to which the session has no standing queue.
	emptyQueueExcess = 6 * time.Millisecond
	// probeExcess is the queue that phaseProbe builds on a full link before its feedback arrives.
	probeExcess  = 20 * time.Millisecond
	minProbeGain = 1.08
	maxProbeGain = 2.0
	// These replace probeExcess and maxProbeGain while the bandwidth is below half of its recent maximum.
	recoveryExcess  = 50 * time.Millisecond
	maxRecoveryGain = 4.0
	minYieldGain    = 0.5
	// A pause removes the queue that the prediction hides. Each new path's base delay would otherwise include it.
	pauseDuration = 25 * time.Millisecond
	pauseInterval = 1500 * time.Millisecond
	// minYieldDuration is the least time for which a queue outlasts phaseYield before the floor expires.
	minYieldDuration = time.Second

	// sharedExcess is the floor, or the queue that returns in phaseVerify, that shows other traffic.
	sharedExcess = 20 * time.Millisecond
	// idleSharedExcess is the same for a floor measured after an idle period, from fewer samples.
	idleSharedExcess  = 60 * time.Millisecond
	verifyGain        = 0.9
	minVerifyDuration = 400 * time.Millisecond
	maxDrainDuration  = 3 * time.Second

	competeGain = 1.3
	// maxShareStep bounds the factor by which one drain raises the bandwidth above half of its recent maximum.
	maxShareStep = 1.7
	// competeShare exceeds a half, because drains and overflows lower the mean share.
	competeShare = 0.55
	// In phaseCompete the floor expires after competeRoundCount round trips, within these bounds.
	competeRoundCount  = 8
	minCompeteDuration = 4 * time.Second
	maxCompeteDuration = 12 * time.Second

	// overflowLoss is the common loss, beyond twice the random loss, that shows a full queue. heavyLoss replaces it in minOverflowHold.
	overflowLoss  = 0.01
	heavyLoss     = 0.15
	maxRandomLoss = 0.25
	// lossBurstBytes is the loss that one random burst may add.
	lossBurstBytes = 3 * PacketSize
	// randomLossBytes is the amount of data over which the random loss is averaged.
	randomLossBytes = 500 * PacketSize
	overflowGain    = 0.85
	minOverflowHold = 2 * time.Second
	// maxShallowExcess is the longest queue that phaseProbe may overflow.
	maxShallowExcess  = 60 * time.Millisecond
	shallowQueueLimit = 30 * time.Millisecond

	// minBandwidthEpoch is the least access-limited time that each half of the bandwidth filter covers.
	minBandwidthEpoch = 5 * time.Second
)

type accessPhase uint8

const (
	// phaseProbe paces above the bandwidth while the queue is empty.
	phaseProbe accessPhase = iota
	// phaseYield paces below the delivery rate until the queue is empty.
	phaseYield
	// phaseDrain sends no bulk data until the session's packets have left the queue.
	phaseDrain
	// phaseVerify measures the floor, and paces below the bandwidth. A queue that grows then belongs to other traffic.
	phaseVerify
	// phaseCompete keeps as many bytes in flight as the other traffic does.
	phaseCompete
)

// AccessLink models the user's own link, which all paths of a session share, by
// its delivery rate and by the delay that remains without the session's packets.
type AccessLink struct {
	Pacer
	history excessHistory

	// bandwidth follows the delivery rate while there is a queue, and otherwise only rises.
	bandwidth wire.Rate
	// meanRate smooths the delivery rate samples, which relays with different delays scatter by up to a factor of two.
	meanRate wire.Rate
	// saturatedBandwidth is the bandwidth at the last sign of a full link.
	saturatedBandwidth wire.Rate
	maxBandwidth       bandwidthFilter
	// roundRates holds the delivery rates of the last rounds of phaseCompete, newest first.
	roundRates [2]wire.Rate
	// baseRTT is the mean time until a byte is confirmed, without the common excess.
	baseRTT time.Duration
	// propagationRTT is the round-trip time of the fastest path without any queue.
	propagationRTT BaseDelay
	// peakExcess is the highest recent excess in phaseYield, and afterwards the one before the drain.
	peakExcess time.Duration
	// overflowExcess is the highest common excess since an overflow in phaseCompete, or zero.
	overflowExcess time.Duration
	// drainFloors holds the first floors that the last two drains measured, newest first.
	drainFloors [2]time.Duration
	// commonExcess is the latest unpredicted delay of all paths, and floor its minimum since the last drain or idle period.
	commonExcess, floor time.Duration
	gain, randomLoss    float64

	interval, round deliveryCounts
	// newestSendTime is the send time of the newest packet with a delay sample.
	phaseStart, phaseEnd, newestSendTime machine.Time
	// saturatedAt is the last time in phaseYield, and pausedAt that of the last pause for pauseDuration.
	saturatedAt, pausedAt machine.Time
	// floorExpiredAt is the send time from which a sample replaces floor, or zero.
	floorExpiredAt machine.Time
	// probeAllowedAt postpones phaseProbe's gain after loss. The loss of packets sent before reducedAt is ignored.
	probeAllowedAt, reducedAt machine.Time
	phase                     accessPhase
	// isShared is set while other traffic is known to use the queue.
	isShared bool
}

// deliveryCounts sums the acknowledgments since start, which is on the peer's clock.
type deliveryCounts struct {
	confirmedBytes, limitedBytes, lostBytes int64
	// sampledPaths and lossyPaths have one bit per path.
	sampledPaths, lossyPaths uint64
	start                    wire.Ticks
	isStarted                bool
}

func (c *deliveryCounts) addDelivery(delivery Delivery) {
	c.confirmedBytes += int64(delivery.ConfirmedBytes)
	c.limitedBytes += int64(delivery.LimitedBytes)
	c.lostBytes += int64(delivery.LostBytes)
	c.sampledPaths |= 1 << (delivery.Path % 64)
	if delivery.LostBytes > 0 {
		c.lossyPaths |= 1 << (delivery.Path % 64)
	}
}

func (c *deliveryCounts) isLimited() bool { return 2*c.limitedBytes > c.confirmedBytes }

func (c *deliveryCounts) getLossFraction() float64 {
	return float64(c.lostBytes) / float64(max(c.lostBytes+c.confirmedBytes, 1))
}

// bandwidthFilter is the maximum of two epochs. Its clock runs only while the access link is the constraint.
type bandwidthFilter struct {
	current, previous wire.Rate
	elapsed           time.Duration
}

func (f *bandwidthFilter) addSample(rate wire.Rate, duration, epoch time.Duration) {
	if f.elapsed += duration; f.elapsed >= epoch {
		*f = bandwidthFilter{previous: f.current}
	}
	f.current = max(f.current, rate)
}

func (f *bandwidthFilter) getMaximum() wire.Rate { return max(f.current, f.previous) }

// Delivery is one path's part of an acknowledgment.
type Delivery struct {
	Path                      wire.PathID
	ConfirmedBytes, LostBytes int
	// LimitedBytes counts the confirmed bytes that had waited for the AccessLink.
	LimitedBytes int
	// BaseRTT is the mean age of the confirmed bytes without the common excess, or zero if that is unknown.
	BaseRTT time.Duration
}

// Init resets the model to a bandwidth of initialRate.
func (a *AccessLink) Init(initialRate wire.Rate) {
	*a = AccessLink{bandwidth: initialRate, saturatedBandwidth: initialRate.Scale(0.8), baseRTT: initialAccessRTT, randomLoss: 2 * overflowLoss}
	a.maxBandwidth = bandwidthFilter{previous: initialRate, elapsed: minBandwidthEpoch - minYieldDuration/2}
	a.setGain(1)
}

func (a *AccessLink) setGain(gain float64) {
	a.gain, a.bandwidth = gain, min(max(a.bandwidth, MinRate), maxAccessRate)
	a.SetRate(max(a.bandwidth.Scale(gain), MinRate))
}

func (a *AccessLink) startPhase(now machine.Time, phase accessPhase) {
	a.phase, a.phaseStart = phase, now
}

func (a *AccessLink) getMinRTT() time.Duration { return a.baseRTT + a.floor }

// estimateCompetitorRTT returns the round-trip time of other traffic, which crosses no relay, without the session's queue.
func (a *AccessLink) estimateCompetitorRTT() time.Duration {
	return max(a.floor+a.propagationRTT.Get()*6/10, sharedExcess)
}

// GetTransmissionTime returns the least time that byteCount bytes are likely to occupy the link.
func (a *AccessLink) GetTransmissionTime(byteCount int) time.Duration {
	return max(a.bandwidth, a.maxBandwidth.getMaximum()).GetDuration(byteCount)
}

func (a *AccessLink) getFeedbackDelay() time.Duration { return a.getMinRTT() + minAccessInterval }

// GetCommonExcess returns the latest unpredicted delay that all paths shared.
func (a *AccessLink) GetCommonExcess() time.Duration { return a.commonExcess }

// IsNewLoss reports whether a lost packet that was sent at sendTime belongs in Delivery.LostBytes.
func (a *AccessLink) IsNewLoss(sendTime machine.Time) bool {
	return sendTime > a.reducedAt.Add(minAccessInterval)
}

// IsShared reports whether other traffic is known to use the link's queue.
func (a *AccessLink) IsShared() bool { return a.isShared }

// GetBandwidth returns the rate that the link is estimated to give the session.
func (a *AccessLink) GetBandwidth() wire.Rate { return a.bandwidth }

// getTargetExcess returns the common excess that doubles the other traffic's round trip, unless the queue overflows earlier.
func (a *AccessLink) getTargetExcess() time.Duration {
	target := a.floor + a.estimateCompetitorRTT()
	if a.overflowExcess == 0 {
		return target
	}
	return min(target, max(a.overflowExcess, a.commonExcess))
}

// GetInFlightLimit returns the limit on the unconfirmed bytes of all paths together.
func (a *AccessLink) GetInFlightLimit() int {
	if a.phase == phaseCompete {
		return a.bandwidth.GetByteCount(a.baseRTT+a.getTargetExcess()) + 2*PacketSize
	}
	return a.bandwidth.Scale(max(a.gain, 1)+0.4).GetByteCount(a.getMinRTT()+probeExcess) + minIntervalBytes
}

// RestartAfterIdle lets the next packets, which none of the session's packets precede, measure the floor.
func (a *AccessLink) RestartAfterIdle(now machine.Time) {
	a.interval, a.round, a.floorExpiredAt, a.meanRate = deliveryCounts{}, deliveryCounts{}, now, 0
	if a.isShared {
		// Short messages end before any drain could undo a reduction.
		a.bandwidth = max(a.bandwidth, a.maxBandwidth.getMaximum()/2)
		a.startCompeting(now, 1)
		return
	}
	a.bandwidth = max(a.bandwidth, a.maxBandwidth.getMaximum().Scale(verifyGain))
	a.saturatedBandwidth = max(a.saturatedBandwidth, a.bandwidth.Scale(0.8))
	a.startPhase(now, phaseProbe)
	a.setGain(1)
}

// ContinueDrain reports whether bulk data must wait, and ends phaseDrain once inFlightBytes are beyond the queue.
func (a *AccessLink) ContinueDrain(now machine.Time, inFlightBytes int) bool {
	if a.phase != phaseDrain {
		return false
	}
	if now < a.phaseEnd && inFlightBytes > a.bandwidth.GetByteCount(a.baseRTT/2)+2*PacketSize {
		return true
	}
	a.floorExpiredAt = now
	a.startPhase(now, phaseVerify)
	return false
}

// AddDelivery records one path's part of an acknowledgment.
func (a *AccessLink) AddDelivery(delivery Delivery) {
	a.interval.addDelivery(delivery)
	a.round.addDelivery(delivery)
	if delivery.BaseRTT > 0 {
		averagedBytes := max(a.bandwidth.GetByteCount(a.baseRTT)/2, 8*PacketSize) + delivery.ConfirmedBytes
		a.baseRTT += (delivery.BaseRTT - a.baseRTT) * time.Duration(delivery.ConfirmedBytes) / time.Duration(averagedBytes)
	}
}

// FinishAck updates the model once an interval has passed on the peer's clock.
// It returns the increase of the propagation delay, which the caller passes to every path's RaiseBase.
func (a *AccessLink) FinishAck(now machine.Time, ackTime wire.Ticks, sessionPathCount int) (baseIncrease time.Duration) {
	a.updateFloor(now, sessionPathCount)
	interval := a.interval
	duration := convertToDuration(int32(ackTime - interval.start))
	if !interval.isStarted || duration.Abs() > maxAckGap {
		a.interval = deliveryCounts{start: ackTime, isStarted: true}
		a.round = a.interval
		if interval.isStarted {
			a.reducedAt = now
		}
		return 0
	}
	if duration > maxAccessInterval+2*minAccessInterval+a.commonExcess {
		// A full queue still delivers, so the loss around this gap results from an outage.
		a.round.lostBytes, a.round.lossyPaths, a.reducedAt = 0, 0, now
	}
	if duration < minAccessInterval || duration < maxAccessInterval && interval.confirmedBytes < minIntervalBytes {
		return 0
	}
	a.interval = deliveryCounts{start: ackTime, isStarted: true}
	switch {
	case a.floorExpiredAt != 0 || a.phase == phaseDrain:
		a.round, a.peakExcess = a.interval, max(a.peakExcess, a.commonExcess)
	case a.phase == phaseVerify:
		a.round = a.interval
		baseIncrease = a.updateVerify(now, sessionPathCount)
	case a.phase == phaseCompete:
		a.updateCompete(now, ackTime, sessionPathCount)
	default:
		a.updateProbeCycle(now, interval, duration)
		a.updateLoss(now, ackTime, sessionPathCount)
	}
	return baseIncrease
}

func (a *AccessLink) updateFloor(now machine.Time, sessionPathCount int) {
	ticks, pathCount := a.history.findMinimum(a.history.newest, minSearchSlotCount, sessionPathCount)
	excess := convertToDuration(ticks)
	if pathCount < min(2, sessionPathCount) {
		// One path gives only an upper bound.
		a.commonExcess, a.floor = min(a.commonExcess, excess), min(a.floor, excess)
		return
	}
	a.commonExcess, a.floor = excess, min(a.floor, excess)
	if a.floorExpiredAt == 0 || a.newestSendTime < a.floorExpiredAt {
		return
	}
	a.floor, a.floorExpiredAt = excess, 0
	switch {
	case a.phase == phaseVerify:
		a.drainFloors = [2]time.Duration{excess, a.drainFloors[0]}
	case !a.isShared && excess > idleSharedExcess && pathCount > 1:
		a.startCompeting(now, 0.5)
	case a.isShared && excess <= emptyQueueExcess:
		a.stopCompeting(now)
	}
}

// updateProbeCycle alternates between phaseProbe and phaseYield, which keeps the queue short.
func (a *AccessLink) updateProbeCycle(now machine.Time, interval deliveryCounts, duration time.Duration) {
	rate, queue, feedbackDelay := a.updateMeanRate(wire.ComputeRate(interval.confirmedBytes, duration)), a.commonExcess-a.floor, a.getFeedbackDelay()
	// After the link has slowed, a packet takes longer than GetTransmissionTime predicts.
	if queue <= emptyQueueExcess+min(a.bandwidth.GetDuration(PacketSize)-a.GetTransmissionTime(PacketSize/2), sharedExcess) {
		a.updateProbe(now, interval, duration)
		return
	}
	if !interval.isLimited() && (queue < probeExcess || interval.confirmedBytes < minIntervalBytes) {
		// The session sent too little to have caused the queue.
		a.setGain(min(a.gain, 1))
		return
	}
	switch {
	case a.phase == phaseProbe:
		a.startPhase(now, phaseYield)
		a.peakExcess = queue
	case queue < a.peakExcess/2:
		// The queue responds to the lower rate, so it may be the session's own.
		a.phaseStart, a.peakExcess = max(a.phaseStart, now.Add(-minYieldDuration/2)), queue
	default:
		a.peakExcess = max(a.peakExcess, queue)
	}
	// The longer the queue, the more certain it is that the link was busy for the whole interval.
	a.bandwidth += wire.Rate(min(float64(queue)/float64(2*minAccessInterval), 0.75) * float64(rate-a.bandwidth))
	a.setGain(max(1-float64(queue+emptyQueueExcess)/float64(2*feedbackDelay), minYieldGain))
	a.saturatedBandwidth, a.saturatedAt = a.bandwidth, now
	a.maxBandwidth.addSample(min(rate, a.bandwidth), duration, max(minBandwidthEpoch, 3*feedbackDelay))
	if a.newestSendTime.Sub(a.phaseStart) > max(minYieldDuration, 4*feedbackDelay) {
		a.startDrain(now)
	}
}

// updateMeanRate adds sample and returns meanRate, which follows faster while the rate is known to change.
func (a *AccessLink) updateMeanRate(sample wire.Rate) wire.Rate {
	switch {
	case a.meanRate == 0:
		a.meanRate = sample
	case a.gain >= maxProbeGain || sample < a.meanRate/2 && a.commonExcess-a.floor > maxShallowExcess:
		a.meanRate += (sample - a.meanRate) * 3 / 4
	default:
		a.meanRate += (sample - a.meanRate) / 4
	}
	return a.meanRate
}

// isRecovering reports whether the link was recently more than twice as fast.
func (a *AccessLink) isRecovering() bool { return a.maxBandwidth.getMaximum() > 2*a.saturatedBandwidth }

// updateProbe raises the gain as long as the delivery rate follows it.
func (a *AccessLink) updateProbe(now machine.Time, interval deliveryCounts, duration time.Duration) {
	if a.phase == phaseYield && now.Sub(a.pausedAt) > pauseInterval {
		a.AddBacklog(now, pauseDuration)
		a.pausedAt = now
	}
	a.startPhase(now, phaseProbe)
	if now < a.probeAllowedAt {
		a.setGain(1)
		return
	}
	rate, feedbackDelay := a.meanRate, a.getFeedbackDelay()
	if a.isRecovering() || a.gain >= maxProbeGain {
		rate = wire.ComputeRate(interval.confirmedBytes, duration)
	}
	// Random loss does not show a limit of the link.
	if rate = rate.Scale(1 + a.randomLoss); rate > a.bandwidth {
		// A sample above the pacing rate results from a burst.
		a.bandwidth = min(rate, max(a.GetRate(), (a.bandwidth+rate)/2))
	}
	gain := min(max(a.gain, 1), 1.25)
	if interval.isLimited() {
		gain = a.computeProbeGain(now, duration)
		a.maxBandwidth.addSample(rate, duration, max(minBandwidthEpoch, 3*feedbackDelay))
	}
	a.setGain(gain)
}

// computeProbeGain returns a gain that rises with the growth of the bandwidth since the link was last full.
func (a *AccessLink) computeProbeGain(now machine.Time, sampleDuration time.Duration) float64 {
	growth, feedbackDelay := float64(a.bandwidth)/float64(a.saturatedBandwidth)-0.1, float64(a.getFeedbackDelay())
	// A sample can exceed the true rate by a tenth and one packet.
	certainGrowth := max(growth-float64(wire.ComputeRate(PacketSize, sampleDuration))/float64(a.saturatedBandwidth), 1)
	if a.isShallow(now) {
		return min(minProbeGain*certainGrowth*certainGrowth, maxProbeGain)
	}
	gain := min(max(1+float64(probeExcess)/feedbackDelay, minProbeGain)*certainGrowth*certainGrowth, maxProbeGain)
	if maximum := a.maxBandwidth.getMaximum(); a.isRecovering() {
		growth = max(growth, 1)
		gain = max(gain, min((1+float64(recoveryExcess)/feedbackDelay)*growth*growth, maxRecoveryGain, float64(maximum)/float64(a.bandwidth)))
	}
	return gain
}

// updateLoss finds a queue that is too shallow to show a delay. The session then
// leaves part of the link to other traffic, and probes rarely, because each probe makes that traffic lose packets too.
func (a *AccessLink) updateLoss(now machine.Time, ackTime wire.Ticks, sessionPathCount int) {
	round, feedbackDelay := a.round, a.getFeedbackDelay()
	duration := convertToDuration(int32(ackTime - round.start))
	switch {
	case a.commonExcess-a.floor >= maxShallowExcess:
		// phaseYield has reacted to this queue.
		a.reducedAt = now
	case !a.IsNewLoss(a.newestSendTime):
	case round.limitedBytes > 0 && a.hasOverflow(round, sessionPathCount) && (now >= a.probeAllowedAt || round.getLossFraction() > heavyLoss+2*a.randomLoss):
		a.saturatedBandwidth = min(a.bandwidth, a.GetRate().Scale(1-round.getLossFraction()))
		a.bandwidth, a.reducedAt = a.saturatedBandwidth.Scale(overflowGain), now
		a.probeAllowedAt = now.Add(max(minOverflowHold, 4*feedbackDelay))
		a.setGain(1)
	case duration < 2*feedbackDelay:
		return
	default:
		weight := float64(round.confirmedBytes) / float64(round.confirmedBytes+randomLossBytes)
		a.randomLoss += min(weight, 0.5) * (min(round.getLossFraction(), maxRandomLoss) - a.randomLoss)
	}
	a.round = a.interval
}

// hasOverflow reports whether counts has more than random loss, on two paths and a quarter of the sampled ones.
func (a *AccessLink) hasOverflow(counts deliveryCounts, sessionPathCount int) bool {
	lossyCount := bits.OnesCount64(counts.lossyPaths)
	return lossyCount >= min(2, sessionPathCount) && 4*lossyCount > bits.OnesCount64(counts.sampledPaths) &&
		float64(counts.lostBytes-lossBurstBytes) > (overflowLoss+2*a.randomLoss)*float64(counts.lostBytes+counts.confirmedBytes)
}

func (a *AccessLink) isShallow(now machine.Time) bool {
	return a.probeAllowedAt != 0 && now < a.probeAllowedAt.Add(2*minOverflowHold)
}

// GetQueueLimit returns the longest burst that the link is known to hold, up to maxLimit.
func (a *AccessLink) GetQueueLimit(now machine.Time, maxLimit time.Duration) time.Duration {
	if a.isShallow(now) {
		return shallowQueueLimit
	}
	return maxLimit
}

func (a *AccessLink) startDrain(now machine.Time) {
	a.startPhase(now, phaseDrain)
	a.peakExcess = a.commonExcess
	a.phaseEnd = now.Add(min(2*a.commonExcess+a.baseRTT/2, maxDrainDuration))
	a.setGain(verifyGain)
}

func (a *AccessLink) updateVerify(now machine.Time, sessionPathCount int) (baseIncrease time.Duration) {
	// Propagation delay is the same in every sample of two drains. Other traffic's queue rarely is.
	isFloorVarying := a.floor > sharedExcess && max((a.drainFloors[0]-a.floor).Abs(), (a.drainFloors[1]-a.floor).Abs()) > sharedExcess
	// Paced traffic builds no queue, but still takes a part of the recent maximum.
	isBandwidthLow := a.bandwidth < a.maxBandwidth.getMaximum().Scale(0.7)
	switch hasQueue := a.commonExcess-a.floor > sharedExcess; {
	case a.isShared && (hasQueue || isFloorVarying || isBandwidthLow):
		bandwidth, durationFactor := a.estimateFairBandwidth(), 1.0
		if bandwidth >= a.bandwidth.Scale(maxShareStep) {
			durationFactor = 0.6
		}
		a.bandwidth = bandwidth
		a.startCompeting(now, durationFactor)
	case !a.isShared && (hasQueue || a.floor > sharedExcess):
		// phaseYield has lowered the bandwidth too far for this test to exclude other traffic.
		a.bandwidth = max(a.bandwidth, a.maxBandwidth.getMaximum()/2)
		a.startCompeting(now, 0.5)
	case a.newestSendTime.Sub(a.phaseStart) > max(minVerifyDuration, a.getMinRTT()):
		baseIncrease, a.commonExcess, a.floor, a.history = a.floor, a.commonExcess-a.floor, 0, excessHistory{}
		a.propagationRTT = BaseDelay{}
		a.stopCompeting(now)
	}
	return baseIncrease
}

// estimateFairBandwidth scales the bandwidth so that the session causes competeShare of the other traffic's round trip.
func (a *AccessLink) estimateFairBandwidth() wire.Rate {
	removed := max(a.peakExcess-a.floor, time.Millisecond)
	share := float64(removed) / float64(removed+a.estimateCompetitorRTT())
	// Other traffic that grows during the drain makes the share look smaller.
	limit := max(a.bandwidth.Scale(maxShareStep), a.maxBandwidth.getMaximum()/2)
	return min(a.bandwidth.Scale(competeShare/share), limit)
}

// startCompeting starts phaseCompete for durationFactor times its usual duration.
func (a *AccessLink) startCompeting(now machine.Time, durationFactor float64) {
	duration := min(max(competeRoundCount*2*a.getMinRTT(), minCompeteDuration), maxCompeteDuration)
	a.startPhase(now, phaseCompete)
	// Sessions with the same clock drain together. Each would otherwise match the others' queue, until the link overflows.
	end, period := now.Add(time.Duration(durationFactor*float64(duration))), machine.Time(minCompeteDuration)
	a.isShared, a.phaseEnd = true, (max(end, now.Add(minCompeteDuration*3/4))+period/2)/period*period
	a.roundRates = [2]wire.Rate{a.bandwidth, a.bandwidth}
	a.setGain(competeGain)
}

func (a *AccessLink) stopCompeting(now machine.Time) {
	a.isShared, a.saturatedBandwidth, a.meanRate, a.overflowExcess = false, a.bandwidth, a.bandwidth, 0
	a.startPhase(now, phaseProbe)
	a.setGain(1)
}

// updateCompete samples whole round trips, because the session's packets leave a shared queue in bursts.
// The bandwidth does not follow these samples: a share that rose whenever the other traffic slowed down would starve it.
func (a *AccessLink) updateCompete(now machine.Time, ackTime wire.Ticks, sessionPathCount int) {
	round, rtt := a.round, a.baseRTT+a.commonExcess
	duration := convertToDuration(int32(ackTime - round.start))
	if a.hasOverflow(round, sessionPathCount) {
		a.round.lostBytes, a.round.lossyPaths = 0, 0
		a.bandwidth, a.reducedAt = a.bandwidth.Scale(min(overflowGain, max(1-round.getLossFraction(), 0.7))), now
		a.overflowExcess = a.commonExcess + sharedExcess
		a.setGain(competeGain)
	}
	if a.overflowExcess != 0 {
		a.overflowExcess = max(a.overflowExcess, a.commonExcess)
	}
	if duration < min(rtt, 3*a.getMinRTT()) {
		if now >= a.phaseEnd && round.isLimited() {
			a.endCompetePhase(now)
		}
		return
	}
	a.round = a.interval
	rate := wire.ComputeRate(round.confirmedBytes, duration)
	// A round trip above this bound means that the other traffic has grown or the link has slowed.
	isFloorStale := rtt > a.getMinRTT()+3*a.estimateCompetitorRTT()+probeExcess
	if !round.isLimited() && (!isFloorStale || rate < a.bandwidth/16) && rate < a.bandwidth/4 {
		return
	}
	a.roundRates = [2]wire.Rate{rate, a.roundRates[0]}
	a.maxBandwidth.addSample(rate, duration, max(maxCompeteDuration, competeRoundCount*rtt))
	if a.commonExcess < sharedExcess && now.Sub(a.reducedAt) > minOverflowHold {
		a.bandwidth = max(a.bandwidth, rate)
	}
	a.setGain(competeGain)
	if now >= a.phaseEnd || isFloorStale {
		a.endCompetePhase(now)
	}
}

func (a *AccessLink) endCompetePhase(now machine.Time) {
	a.bandwidth = (a.roundRates[0] + min(a.roundRates[1], 2*a.roundRates[0])) / 2
	a.startDrain(now)
}
