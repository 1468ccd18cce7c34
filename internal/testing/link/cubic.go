package link

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
)

// The constants of CUBIC, with Linux's defaults. Windows are in segments.
const (
	cubicScale    = 0.4
	cubicDecrease = 0.7
	// renoIncrease is the growth per round trip that is fair to Reno at cubicDecrease.
	renoIncrease             = 3 * (1 - cubicDecrease) / (1 + cubicDecrease)
	initialWindow, minWindow = 10, 2
	// From hystartMinWindow on, slow start ends once the RTT has grown by an eighth, within these bounds.
	hystartMinWindow                 = 16
	hystartMinDelay, hystartMaxDelay = 4 * time.Millisecond, 16 * time.Millisecond
	// In congestion avoidance, these bound the growth per acknowledged segment. The minimum applies before the first loss.
	minInitialGrowth, maxGrowth = 0.05, 0.5
)

// cubicFlow is the congestion window of one TCP transfer that always has data.
type cubicFlow struct {
	window, renoWindow float64
	inFlightCount      int
	isInSlowStart      bool
	// lossWindow is the plateau of the cubic function, and zero before the first loss.
	lossWindow float64
	// plateauTime is when the cubic function reaches plateauWindow. It is zero until the first acknowledgment of an epoch.
	plateauTime   machine.Time
	plateauWindow float64
	// reductionTime is that of the last reduction. Segments sent before it change the window no more.
	reductionTime machine.Time
}

func newCubicFlow(now machine.Time) *cubicFlow {
	return &cubicFlow{window: initialWindow, isInSlowStart: true, reductionTime: now}
}

func (f *cubicFlow) handleLoss(now, sendTime machine.Time) {
	if sendTime < f.reductionTime {
		return
	}
	if f.window < f.lossWindow {
		f.lossWindow = f.window * (1 + cubicDecrease) / 2
	} else {
		f.lossWindow = f.window
	}
	f.window = max(f.window*cubicDecrease, minWindow)
	f.isInSlowStart, f.plateauTime, f.reductionTime = false, 0, now
}

func (f *cubicFlow) handleAcknowledgment(now, sendTime machine.Time, baseRTT time.Duration) {
	switch {
	case sendTime < f.reductionTime:
	case f.isInSlowStart:
		f.window++
		f.isInSlowStart = f.window < hystartMinWindow || now.Sub(sendTime) < baseRTT+min(max(baseRTT/8, hystartMinDelay), hystartMaxDelay)
	default:
		f.growWindow(now, baseRTT)
	}
}

func (f *cubicFlow) growWindow(now machine.Time, baseRTT time.Duration) {
	if f.plateauTime == 0 {
		f.plateauWindow, f.renoWindow = max(f.lossWindow, f.window), f.window
		f.plateauTime = now.Add(time.Duration(math.Cbrt((f.plateauWindow-f.window)/cubicScale) * float64(time.Second)))
	}
	seconds := now.Add(baseRTT).Sub(f.plateauTime).Seconds()
	f.renoWindow += renoIncrease / f.window
	growth := max(f.plateauWindow+cubicScale*seconds*seconds*seconds, f.renoWindow, f.window)/f.window - 1
	if f.lossWindow == 0 {
		growth = max(growth, minInitialGrowth)
	}
	f.window += min(growth, maxGrowth)
}
