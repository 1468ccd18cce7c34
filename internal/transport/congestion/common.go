package congestion

import (
	"math"
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	excessSlotShift = 7 // 17 ms per slot
	excessSlotCount = 64
	// A search for the common excess covers from minSearchSlotCount to maxSearchSlotCount slots.
	minSearchSlotCount = 4
	maxSearchSlotCount = 24
	// commonPathCount is the number of distinct paths at which a search ends. Two end one of twice minSearchSlotCount.
	commonPathCount = 3
	// A path that started behind a common queue learns its base delay from calibrationCount comparisons with other paths.
	calibrationCount = 100
	// maxReferenceAge is the age of the other paths' newest sample beyond which a path needs no calibration.
	maxReferenceAge = 5 * time.Second
)

// DelaySample is the one-way delay of one confirmed packet.
type DelaySample struct {
	Path wire.PathID
	// CrossingTime is when the packet crossed the access link: its arrival for a download and its departure for an upload.
	CrossingTime wire.Ticks
	SendTime     machine.Time
	// Delay includes a clock offset, which is the same for all paths.
	Delay time.Duration
	// Predicted is the queueing delay that the pacers and the gateway's jitter explain.
	Predicted time.Duration
	// MinPredicted omits the packets of other paths, which the sampled packet may have overtaken.
	MinPredicted time.Duration
	// RTT excludes the delay of the acknowledgment at the peer.
	RTT time.Duration
}

// DelayParts divides the queueing delay of a DelaySample.
type DelayParts struct {
	// Total is the delay above the path's base delay.
	Total time.Duration
	// Common is the unpredicted delay that the other paths shared, and Specific the remaining unpredicted delay.
	Common, Specific time.Duration
}

// PathDelay holds one path's base delay and previous sample, in units of wire.TickDuration.
type PathDelay struct {
	currentMinimum, previousMinimum int32
	previousDelay                   int32
	epochStart, previousCrossing    wire.Ticks
	previousExcess                  uint16
	// comparisonCount is calibrationCount once the path contributes to the common excess.
	comparisonCount uint8
	hasSample       bool
}

func convertToTicks(duration time.Duration) int32 { return int32(duration / wire.TickDuration) }

func convertToDuration(ticks int32) time.Duration { return time.Duration(ticks) * wire.TickDuration }

func clampExcess(ticks int32) uint16 { return uint16(min(max(ticks, 0), math.MaxUint16)) }

func (p *PathDelay) getBase() int32 { return min(p.currentMinimum, p.previousMinimum) }

func (p *PathDelay) updateBase(now wire.Ticks, delay int32) {
	if convertToDuration(int32(now-p.epochStart)).Abs() >= baseDelayEpoch {
		p.previousMinimum, p.currentMinimum, p.epochStart = p.currentMinimum, delay, now
	}
	p.currentMinimum = min(p.currentMinimum, delay)
}

// RaiseBase adds increase to the base delay, because the propagation delay of the access link has grown.
func (p *PathDelay) RaiseBase(increase time.Duration) {
	p.currentMinimum += convertToTicks(increase)
	p.previousMinimum += convertToTicks(increase)
	p.previousExcess = 0
}

// excessHistory holds the least unpredicted delay of all paths for each slot of the last second.
type excessHistory struct {
	slots  [excessSlotCount]excessSlot
	newest wire.Ticks
}

type excessSlot struct {
	number    uint32
	minExcess uint16
	// paths has one bit for each path ID modulo 16.
	paths uint16
}

func (h *excessHistory) addSample(crossingTime wire.Ticks, path wire.PathID, excess uint16) {
	if age := int32(h.newest - crossingTime); age < 0 {
		h.newest = crossingTime
	} else if age>>excessSlotShift >= excessSlotCount-1 {
		return
	}
	number := uint32(crossingTime >> excessSlotShift)
	slot := &h.slots[number%excessSlotCount]
	if slot.number != number || slot.paths == 0 {
		*slot = excessSlot{number: number, minExcess: excess}
	}
	slot.minExcess = min(slot.minExcess, excess)
	slot.paths |= 1 << (path % 16)
}

// findMinimum returns the least excess and the number of paths in the slotCount
// slots up to crossingTime, and in as many earlier ones as commonPathCount requires.
func (h *excessHistory) findMinimum(crossingTime wire.Ticks, slotCount, sessionPathCount int) (excess int32, pathCount int) {
	var paths uint16
	excess = math.MaxUint16
	for index := 0; index < slotCount || index < 2*minSearchSlotCount && pathCount < min(commonPathCount, sessionPathCount) ||
		index < maxSearchSlotCount && pathCount < min(2, sessionPathCount); index++ {
		number := uint32((crossingTime - wire.Ticks(index<<excessSlotShift)) >> excessSlotShift)
		if slot := &h.slots[number%excessSlotCount]; slot.number == number && slot.paths != 0 {
			paths |= slot.paths
			excess, pathCount = min(excess, int32(slot.minExcess)), bits.OnesCount16(paths)
		}
	}
	return excess, pathCount
}

// AddDelaySample updates path and returns the parts of the sample's queueing delay.
// sessionPathCount is the number of paths that the session has.
func (a *AccessLink) AddDelaySample(now machine.Time, path *PathDelay, sample DelaySample, sessionPathCount int) DelayParts {
	nowTicks, delay := wire.Ticks(now/machine.Time(wire.TickDuration)), convertToTicks(sample.Delay)
	if !path.hasSample {
		*path = PathDelay{
			currentMinimum: delay, previousMinimum: delay, previousDelay: delay, epochStart: nowTicks,
			previousCrossing: sample.CrossingTime, hasSample: true,
		}
	}
	if a.history.newest == 0 || convertToDuration(int32(sample.CrossingTime-a.history.newest)).Abs() > maxReferenceAge {
		path.comparisonCount, a.history.newest = calibrationCount, sample.CrossingTime
	} else if a.commonExcess <= emptyQueueExcess && !a.isShared && now.Sub(a.saturatedAt) > maxReferenceAge {
		path.comparisonCount = calibrationCount
	}
	isCalibrated := path.comparisonCount == calibrationCount
	total := max(delay-path.getBase(), 0)
	excess := total - convertToTicks(sample.Predicted)
	if isCalibrated {
		a.history.addSample(sample.CrossingTime, sample.Path, clampExcess(total-convertToTicks(sample.MinPredicted)))
		a.newestSendTime = max(a.newestSendTime, sample.SendTime)
	}

	// Comparing the two ends of a period with the minimum within it cancels any monotonic change of the common delay.
	lowerExcess, higherDelay, slotCount := excess, delay, 2
	if gap := int32(sample.CrossingTime-path.previousCrossing) >> excessSlotShift; gap >= 0 && gap < maxSearchSlotCount {
		lowerExcess, higherDelay, slotCount = min(excess, int32(path.previousExcess)), max(delay, path.previousDelay), int(gap)+2
	}
	common, pathCount := a.history.findMinimum(sample.CrossingTime, slotCount, sessionPathCount)
	if pathCount < min(2, sessionPathCount) {
		common = min(common, convertToTicks(a.commonExcess))
	}
	explained := min(common+convertToTicks(sample.MinPredicted), total)
	switch {
	case !isCalibrated:
		path.updateBase(nowTicks, delay)
		if reference, count := a.history.findMinimum(sample.CrossingTime, slotCount, 0); count > 0 && slotCount > 2 {
			path.updateBase(nowTicks, higherDelay-max(reference, convertToTicks(a.floor)))
			path.comparisonCount++
		}
	case a.isShared:
		// The base delay must not absorb a queue that other traffic keeps from draining.
		path.updateBase(nowTicks, delay-explained)
	default:
		path.updateBase(nowTicks, delay)
	}
	if isCalibrated {
		a.propagationRTT.Update(now, sample.RTT-convertToDuration(explained))
	}
	path.previousDelay, path.previousCrossing, path.previousExcess = delay, sample.CrossingTime, clampExcess(excess)
	return DelayParts{
		Total: convertToDuration(max(delay-path.getBase(), 0)), Common: convertToDuration(common),
		// The eighth covers the variation of a long common queue within the period.
		Specific: convertToDuration(lowerExcess - common - common/8),
	}
}
