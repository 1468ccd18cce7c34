package congestion

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// A pause lasts as long as the queue, within these bounds.
	minPauseDuration = 30 * time.Millisecond
	maxPauseDuration = 200 * time.Millisecond
	// A share above soleShare means that there is no other traffic. One below minShare is within the noise.
	soleShare = 0.85
	minShare  = 0.2
	// maxMeasurementWeight damps the errors that other traffic causes by changing its rate during a pause.
	maxMeasurementWeight = 0.7
)

// shareMeasurement finds the session's share of a FIFO link that has a queue. While the session pauses, other
// traffic keeps its rate for a round trip, so the queueing delay falls by the length of the pause times that share.
type shareMeasurement struct {
	// pauseStart is zero before startPause.
	pauseStart    machine.Time
	pauseDuration time.Duration
	// delayBefore and delayAfter enclose the pause. minDelay covers all samples, and maxDelay those since startPause.
	delayBefore, delayAfter, minDelay, maxDelay time.Duration
}

func newShareMeasurement() shareMeasurement {
	return shareMeasurement{delayAfter: math.MaxInt64, minDelay: math.MaxInt64}
}

func (m *shareMeasurement) startPause(start machine.Time, lastSample AccessSample) {
	m.pauseStart, m.pauseDuration = start, min(max(lastSample.Delay, minPauseDuration), maxPauseDuration)
	m.delayBefore, m.maxDelay = lastSample.MinDelay, lastSample.MinDelay
}

func (m *shareMeasurement) getPauseEnd() machine.Time { return m.pauseStart.Add(m.pauseDuration) }

// addSample reports whether sample completes the measurement.
func (m *shareMeasurement) addSample(sample AccessSample) bool {
	m.minDelay, m.maxDelay = min(m.minDelay, sample.MinDelay), max(m.maxDelay, sample.MinDelay)
	if m.pauseStart == 0 || sample.SendTime <= m.pauseStart {
		m.delayBefore = sample.MinDelay
		return false
	}
	m.delayAfter = min(m.delayAfter, sample.MinDelay)
	return sample.SendTime.Sub(m.getPauseEnd()) >= minAccessInterval
}

func (m *shareMeasurement) getShare() float64 {
	return float64(m.delayBefore-m.delayAfter) / float64(m.pauseDuration)
}

// isPropagationDelay reports whether the delay neither responded to the pause nor varied by much more than noise.
func (m *shareMeasurement) isPropagationDelay(noise time.Duration) bool {
	// The eighth covers the error of the base delays of the paths that started behind the delay.
	return m.getShare() < minShare && m.maxDelay-m.minDelay <= noise+probeQueueDelay+m.minDelay/8
}

// getWeight returns how far an estimate should move toward the result. The error of the delays matters more in a short pause.
func (m *shareMeasurement) getWeight() float64 {
	return maxMeasurementWeight * float64(m.pauseDuration) / float64(m.pauseDuration+minAccessInterval)
}
