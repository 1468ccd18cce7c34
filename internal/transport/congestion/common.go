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
	excessSlotCount = 32
	// A search for the common excess covers from minSearchSlotCount to maxSearchSlotCount slots.
	minSearchSlotCount = 4
	maxSearchSlotCount = 24
	// commonPathCount is the number of distinct paths at which a search ends. Two end one of twice minSearchSlotCount.
	commonPathCount = 3
	// A path that started behind a common queue learns its base delay from calibrationCount comparisons with other paths.
	calibrationCount = 100
	// maxReferenceAge is the age of the other paths' newest sample beyond which a path needs no calibration.
	maxReferenceAge = 5 * time.Second
	// maxBaseIncrease is the common delay that a base delay absorbs per epoch. It covers clock drift, and not the queue of other traffic.
	maxBaseIncrease = 10 * time.Millisecond
)

// DelaySample is the one-way delay of one confirmed packet.
type DelaySample struct {
	Path wire.PathID
	// CrossingTime is when the packet crossed the access link: its arrival for a download and its departure for an upload.
	CrossingTime wire.Ticks
	// Delay includes a clock offset, which is the same for all paths.
	Delay time.Duration
	// Predicted is the queueing delay that the pacers and the gateway's jitter explain.
	Predicted time.Duration
	// MinPredicted omits the packets of other paths, which the sampled packet may have overtaken.
	MinPredicted time.Duration
}

// DelayParts divides the queueing delay of a DelaySample.
type DelayParts struct {
	// Total is the delay above the path's base delay.
	Total time.Duration
	// Common is the unpredicted delay that the other paths shared, and Specific the remaining unpredicted delay.
	Common, Specific time.Duration
	// Standing is the least Total of the session's packets since the path's previous sample.
	Standing time.Duration
}

// DelayBounds encloses the common delay. Lower omits the queueing that the pacers predicted, which need not have occurred.
type DelayBounds struct {
	Lower, Upper time.Duration
	// IsCertain is set if so many paths have samples that they are unlikely to share a delay by chance.
	IsCertain bool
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

// GetBase returns the least recent one-way delay, with the clock offset of the samples.
func (p *PathDelay) GetBase() (base time.Duration, isMeasured bool) {
	return convertToDuration(p.getBase()), p.hasSample
}

// ResetBase makes the next sample the base delay. It starts no calibration, because all paths restart
// together, and the first one's own queue would pass for a common one.
func (p *PathDelay) ResetBase() { *p = PathDelay{comparisonCount: calibrationCount} }

func (p *PathDelay) updateBase(now wire.Ticks, delay int32) {
	if convertToDuration(int32(now-p.epochStart)).Abs() >= baseDelayEpoch {
		p.previousMinimum, p.currentMinimum, p.epochStart = p.currentMinimum, delay, now
	}
	p.currentMinimum = min(p.currentMinimum, delay)
}

// CommonDelay separates the delay that all paths of a session share from that of single relays.
// It holds the least unpredicted delay for each slot of the last half second.
type CommonDelay struct {
	slots  [excessSlotCount]excessSlot
	latest DelayBounds
	newest wire.Ticks
}

type excessSlot struct {
	number uint16
	// minExcess omits the predicted delay, and minTotal does not.
	minExcess, minTotal uint16
	// paths has one bit for each path ID modulo 16.
	paths uint16
}

func (c *CommonDelay) addExcess(crossingTime wire.Ticks, path wire.PathID, excess, total uint16) {
	if age := int32(c.newest - crossingTime); age < 0 {
		c.newest = crossingTime
	} else if age>>excessSlotShift >= excessSlotCount-1 {
		return
	}
	number := uint16(crossingTime >> excessSlotShift)
	slot := &c.slots[number%excessSlotCount]
	if slot.number != number || slot.paths == 0 {
		*slot = excessSlot{number: number, minExcess: excess, minTotal: total}
	}
	slot.minExcess, slot.minTotal = min(slot.minExcess, excess), min(slot.minTotal, total)
	slot.paths |= 1 << (path % 16)
}

// findMinimum returns the least excess and the number of paths in the slotCount
// slots up to crossingTime, and in as many earlier ones as commonPathCount requires.
func (c *CommonDelay) findMinimum(crossingTime wire.Ticks, slotCount, sessionPathCount int) (excess, total int32, pathCount int) {
	var paths uint16
	excess, total = math.MaxUint16, math.MaxUint16
	for index := 0; index < slotCount || index < 2*minSearchSlotCount && pathCount < min(commonPathCount, sessionPathCount) ||
		index < maxSearchSlotCount && pathCount < min(2, sessionPathCount); index++ {
		number := uint16((crossingTime - wire.Ticks(index<<excessSlotShift)) >> excessSlotShift)
		if slot := &c.slots[number%excessSlotCount]; slot.number == number && slot.paths != 0 {
			paths |= slot.paths
			excess, total, pathCount = min(excess, int32(slot.minExcess)), min(total, int32(slot.minTotal)), bits.OnesCount16(paths)
		}
	}
	return excess, total, pathCount
}

// Get returns the lower bound as of the last call of Update.
func (c *CommonDelay) Get() time.Duration { return c.latest.Lower }

// Update returns the common delay after the samples of one acknowledgment.
func (c *CommonDelay) Update(sessionPathCount int) DelayBounds {
	lower, upper, pathCount := c.findBounds(c.newest, minSearchSlotCount, sessionPathCount)
	c.latest = DelayBounds{convertToDuration(lower), convertToDuration(upper), pathCount >= min(commonPathCount, sessionPathCount)}
	return c.latest
}

func (c *CommonDelay) findBounds(crossingTime wire.Ticks, slotCount, sessionPathCount int) (lower, upper int32, pathCount int) {
	lower, upper, pathCount = c.findMinimum(crossingTime, slotCount, sessionPathCount)
	if pathCount < min(2, sessionPathCount) {
		// One path cannot show an increase.
		return min(lower, convertToTicks(c.latest.Lower)), min(upper, convertToTicks(c.latest.Upper)), pathCount
	}
	return lower, upper, pathCount
}

// AddSample updates path and returns the parts of the sample's queueing delay.
func (c *CommonDelay) AddSample(now machine.Time, path *PathDelay, sample DelaySample, sessionPathCount int) DelayParts {
	nowTicks, delay := wire.Ticks(now/machine.Time(wire.TickDuration)), convertToTicks(sample.Delay)
	if !path.hasSample {
		*path = PathDelay{
			currentMinimum: delay, previousMinimum: delay, previousDelay: delay, epochStart: nowTicks,
			previousCrossing: sample.CrossingTime, comparisonCount: path.comparisonCount, hasSample: true,
		}
	}
	if c.newest == 0 || convertToDuration(int32(sample.CrossingTime-c.newest)).Abs() > maxReferenceAge {
		path.comparisonCount, *c = calibrationCount, CommonDelay{latest: c.latest, newest: sample.CrossingTime}
	} else if c.latest.Upper <= probeQueueDelay && convertToDuration(int32(nowTicks-path.epochStart)) > maxAccessInterval {
		// The path's first sample is old enough for latest to cover it.
		path.comparisonCount = calibrationCount
	}
	isCalibrated := path.comparisonCount == calibrationCount
	total := max(delay-path.getBase(), 0)
	excess := total - convertToTicks(sample.Predicted)
	if isCalibrated {
		c.addExcess(sample.CrossingTime, sample.Path, clampExcess(total-convertToTicks(sample.MinPredicted)), clampExcess(total))
	}

	// Comparing the two ends of a period with the minimum within it cancels any monotonic change of the common delay.
	lowerExcess, higherDelay, slotCount := excess, delay, 2
	if gap := int32(sample.CrossingTime-path.previousCrossing) >> excessSlotShift; gap >= 0 && gap < maxSearchSlotCount {
		lowerExcess, higherDelay, slotCount = min(excess, int32(path.previousExcess)), max(delay, path.previousDelay), int(gap)+2
	}
	common, upperBound, _ := c.findBounds(sample.CrossingTime, slotCount, sessionPathCount)
	if isCalibrated {
		path.updateBase(nowTicks, delay-min(max(upperBound-convertToTicks(maxBaseIncrease), 0), total))
	} else if _, reference, count := c.findMinimum(sample.CrossingTime, slotCount, 0); count > 0 && slotCount > 2 {
		path.updateBase(nowTicks, min(delay, higherDelay-reference))
		path.comparisonCount++
	} else {
		path.updateBase(nowTicks, delay)
	}
	path.previousDelay, path.previousCrossing, path.previousExcess = delay, sample.CrossingTime, clampExcess(excess)
	return DelayParts{
		Total: convertToDuration(max(delay-path.getBase(), 0)), Common: convertToDuration(common), Standing: convertToDuration(upperBound),
		// The eighth covers the variation of a long common queue within the period.
		Specific: convertToDuration(lowerExcess - common - common/8),
	}
}
