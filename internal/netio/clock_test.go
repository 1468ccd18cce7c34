package netio

import (
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestClockAddsSuspendsButNoWallClockSteps(t *testing.T) {
	var detector suspendDetector
	var total atomic.Int64
	for _, step := range []struct{ wallClockLead, suspendedTime time.Duration }{
		{time.Hour, 0}, {time.Hour + 2*time.Minute, 2 * time.Minute}, {-time.Hour, 2 * time.Minute},
	} {
		detector.applyLead(step.wallClockLead, func() time.Duration { return initialSuspendedTime + step.suspendedTime }, &total)
		if added := time.Duration(total.Load()); added != step.suspendedTime {
			t.Errorf("the clock added %v at a lead of %v, expected %v", added, step.wallClockLead, step.suspendedTime)
		}
	}
}

func TestLoopReportsItsPause(t *testing.T) {
	loop := &Loop{now: Now().Add(-time.Minute)}
	expected := machine.Pause{Start: loop.now}
	if expected.End = loop.readClock(); loop.NewEndpoint().GetLastPause() != expected {
		t.Errorf("pause = %+v, expected %+v", loop.pause, expected)
	}
}
